package io.spatefs.synthetic;

import java.util.HexFormat;
import java.util.List;

/** The names and sizes of a {@link SyntheticNamespace}. A sibling index makes a name unique. */
final class GenomicsNames {
  private record FileKind(String suffix, int sizeBits) {}

  private static final List<String> LABS =
      List.of("oncology", "rare-disease", "cardio", "population", "microbiome", "neuro", "plant");
  private static final List<String> ASSAYS = List.of("wgs", "exome", "rnaseq", "scrna", "methyl");
  private static final List<String> STAGES =
      List.of("fastq", "alignment", "variants", "qc", "annotation", "coverage", "reports", "logs");
  private static final List<String> TASKS =
      List.of(
          "BwaMem",
          "MarkDuplicates",
          "BaseRecalibrator",
          "ApplyBQSR",
          "HaplotypeCaller",
          "GenotypeGVCFs",
          "CollectWgsMetrics",
          "Mutect2");
  private static final List<FileKind> FILE_KINDS =
      List.of(
          new FileKind("_R1_001.fastq.gz", 30),
          new FileKind("_R2_001.fastq.gz", 30),
          new FileKind(".sorted.markdup.bam", 32),
          new FileKind(".sorted.markdup.bam.bai", 21),
          new FileKind(".g.vcf.gz", 26),
          new FileKind(".g.vcf.gz.tbi", 17),
          new FileKind(".stdout.log", 11),
          new FileKind(".stderr.log", 13),
          new FileKind(".cram", 31),
          new FileKind(".cram.crai", 18),
          new FileKind(".recal_data.csv", 16),
          new FileKind(".wgs_metrics.json", 12));

  private GenomicsNames() {}

  static String formatDirectoryName(int depth, long siblingIndex, long hash) {
    return switch (depth) {
      case 1 -> selectUnique(LABS, siblingIndex);
      case 2 -> "PRJ" + (10_000 + siblingIndex) + "_" + ASSAYS.get((int) (hash % ASSAYS.size()));
      case 3 -> formatRunName(siblingIndex, hash);
      case 4 -> "SM" + (1_000_000 + siblingIndex * 97 + hash % 97);
      case 5 -> selectUnique(STAGES, siblingIndex);
      case 6 -> "call-" + selectUnique(TASKS, siblingIndex);
      case 7 -> "shard-" + siblingIndex;
      default -> "attempt-" + (siblingIndex + 1) + "-" + HexFormat.of().toHexDigits((int) hash);
    };
  }

  /** The files of a directory share a library id, and come in sets with one file of each kind. */
  static String formatFileName(long directoryHash, long siblingIndex) {
    long setIndex = siblingIndex / FILE_KINDS.size();
    return "LIB"
        + (10_000_000 + directoryHash % 90_000_000)
        + "_S"
        + (setIndex / 4 + 1)
        + "_L00"
        + (setIndex % 4 + 1)
        + selectFileKind(directoryHash, siblingIndex).suffix();
  }

  /** Returns a size within a factor of 16 that is typical of the file's kind. */
  static long computeFileSize(long directoryHash, long siblingIndex, long fileHash) {
    int bitCount = selectFileKind(directoryHash, siblingIndex).sizeBits() + (int) (fileHash & 3);
    return (1L << bitCount) + ((fileHash >>> 2) & ((1L << bitCount) - 1));
  }

  /** Follows Illumina's convention: date, instrument, run number and flow cell. */
  private static String formatRunName(long siblingIndex, long hash) {
    long date = (21 + hash % 5) * 10_000 + (1 + (hash >>> 8) % 12) * 100 + 1 + (hash >>> 16) % 28;
    String flowCell = HexFormat.of().withUpperCase().toHexDigits(hash >>> 32, 5);
    return date + "_A00" + (100 + hash % 40) + "_" + (1000 + siblingIndex) + "_AH" + flowCell;
  }

  private static FileKind selectFileKind(long directoryHash, long siblingIndex) {
    return FILE_KINDS.get((int) (((directoryHash >>> 40) * 2 + siblingIndex) % FILE_KINDS.size()));
  }

  private static String selectUnique(List<String> words, long siblingIndex) {
    String word = words.get((int) (siblingIndex % words.size()));
    return siblingIndex < words.size() ? word : word + "_" + (siblingIndex / words.size() + 1);
  }
}
