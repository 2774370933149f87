package io.spatefs.coordinator.assignment;

import io.spatefs.coordinator.fleet.Instance;
import io.spatefs.coordinator.fleet.InstanceLoad;
import io.spatefs.protocol.wire.PartitionLoad;
import java.util.Arrays;
import java.util.List;

/** Exponential moving averages of the reads, writes and cost per second of each partition. */
final class PartitionRates {
  /** The weight of one sample. At two samples a second, the time constant is about 2.5 s. */
  private static final double SMOOTHING = 0.2;

  private final double[] readRates;
  private final double[] writeRates;
  private final double[] costRates;
  private double totalRate;

  PartitionRates(int partitionCount) {
    readRates = new double[partitionCount];
    writeRates = new double[partitionCount];
    costRates = new double[partitionCount];
  }

  /** Adds one sample: the sum of the last reports of {@code instances}. */
  void addSample(List<Instance> instances) {
    for (int partition = 0; partition < readRates.length; partition++) {
      readRates[partition] *= 1 - SMOOTHING;
      writeRates[partition] *= 1 - SMOOTHING;
      costRates[partition] *= 1 - SMOOTHING;
    }
    for (Instance instance : instances) {
      double scale = SMOOTHING / instance.getLoad().intervalSeconds();
      for (PartitionLoad load : instance.getReport().getPartitionsList()) {
        if (Integer.compareUnsigned(load.getPartition(), readRates.length) < 0) {
          readRates[load.getPartition()] += scale * load.getReadCount();
          writeRates[load.getPartition()] += scale * load.getWriteCount();
          costRates[load.getPartition()] += scale * InstanceLoad.computeCost(load);
        }
      }
    }
    totalRate = Arrays.stream(readRates).sum() + Arrays.stream(writeRates).sum();
  }

  int getPartitionCount() {
    return readRates.length;
  }

  double getReadRate(int partition) {
    return readRates[partition];
  }

  double getWriteRate(int partition) {
    return writeRates[partition];
  }

  /** Returns all the work of a partition, in reads per second. */
  double getCostRate(int partition) {
    return costRates[partition];
  }

  double getTotalRate() {
    return totalRate;
  }
}
