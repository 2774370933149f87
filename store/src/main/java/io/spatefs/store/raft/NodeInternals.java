package io.spatefs.store.raft;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import java.lang.reflect.Field;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;

/** The state of a JRaft node that recovery needs and that JRaft's API does not expose. */
final class NodeInternals {
  private final NodeImpl node;
  private final Lock readLock;
  private final LogManager logManager;
  private final FSMCaller stateMachineCaller;

  NodeInternals(NodeImpl node) {
    this.node = node;
    this.readLock = readField("readLock", Lock.class);
    this.logManager = readField("logManager", LogManager.class);
    this.stateMachineCaller = readField("fsmCaller", FSMCaller.class);
  }

  /**
   * Checks for a silent leader at {@code intervalMillis}. JRaft alone checks once per election
   * timeout, which doubles the worst failover time.
   */
  void startElectionTimer(int intervalMillis) {
    RepeatedTimer timer = readField("electionTimer", RepeatedTimer.class);
    timer.reset(intervalMillis);
    timer.start();
  }

  /** Includes entries that are not synced yet, because followers may have acknowledged them. */
  LogId getLastLogId() {
    return readLocked(() -> logManager.getLastLogId(false).copy());
  }

  long getAppliedIndex() {
    return stateMachineCaller.getLastAppliedIndex();
  }

  long getTerm() {
    return readLocked(() -> readField("currTerm", Long.class));
  }

  ConfigurationEntry getConfiguration() {
    return readLocked(() -> readField("conf", ConfigurationEntry.class));
  }

  private <T> T readLocked(Supplier<T> reader) {
    readLock.lock();
    try {
      return reader.get();
    } finally {
      readLock.unlock();
    }
  }

  private <T> T readField(String name, Class<T> type) {
    try {
      Field field = NodeImpl.class.getDeclaredField(name);
      field.setAccessible(true);
      return type.cast(Objects.requireNonNull(field.get(node)));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft has no field NodeImpl." + name, e);
    }
  }
}
