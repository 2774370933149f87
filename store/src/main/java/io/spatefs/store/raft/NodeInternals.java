package io.spatefs.store.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;

/** The state and the methods of a JRaft node that its API does not expose. */
final class NodeInternals {
  private static final long ANY_TERM = -1;

  private final NodeImpl node;
  private final Lock readLock;
  private final LogManager logManager;
  private final FSMCaller stateMachineCaller;
  private final Constructor<?> taskConstructor;
  private final Field taskEntryField;
  private final Field taskClosureField;
  private final Field taskTermField;
  private final Method appendMethod;

  NodeInternals(NodeImpl node) {
    this.node = node;
    this.readLock = readField("readLock", Lock.class);
    this.logManager = readField("logManager", LogManager.class);
    this.stateMachineCaller = readField("fsmCaller", FSMCaller.class);
    try {
      Class<?> taskClass = Class.forName(NodeImpl.class.getName() + "$LogEntryAndClosure");
      taskConstructor = makeAccessible(taskClass.getDeclaredConstructor());
      taskEntryField = makeAccessible(taskClass.getDeclaredField("entry"));
      taskClosureField = makeAccessible(taskClass.getDeclaredField("done"));
      taskTermField = makeAccessible(taskClass.getDeclaredField("expectedTerm"));
      appendMethod =
          makeAccessible(NodeImpl.class.getDeclaredMethod("executeApplyingTasks", List.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft has no NodeImpl.executeApplyingTasks", e);
    }
  }

  /** Does what {@link NodeImpl#apply} does, without the hand-off to JRaft's batching thread. */
  void appendEntry(byte[] payload, Closure done) {
    LogEntry entry = new LogEntry();
    entry.setData(ByteBuffer.wrap(payload));
    try {
      Object task = taskConstructor.newInstance();
      taskEntryField.set(task, entry);
      taskClosureField.set(task, done);
      taskTermField.setLong(task, ANY_TERM);
      appendMethod.invoke(node, List.of(task));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("NodeImpl.executeApplyingTasks failed", e);
    }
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

  /** Sets the cost of a split vote, which is otherwise another election timeout. */
  void setVoteTimeout(int timeoutMillis) {
    readField("voteTimer", RepeatedTimer.class).reset(timeoutMillis);
  }

  /** Makes the election timeout end in {@code delayMillis}, unless a leader renews it. */
  void expireElectionTimeout(int delayMillis) {
    try {
      makeAccessible(NodeImpl.class.getDeclaredField("lastLeaderTimestamp"))
          .setLong(
              node, Utils.monotonicMs() + delayMillis - node.getOptions().getElectionTimeoutMs());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft has no field NodeImpl.lastLeaderTimestamp", e);
    }
  }

  /** Includes entries that are not synced yet, because followers may have acknowledged them. */
  LogId getLastLogId() {
    return readLocked(() -> logManager.getLastLogId(false).copy());
  }

  long getAppliedIndex() {
    return stateMachineCaller.getLastAppliedIndex();
  }

  boolean isApplying() {
    return stateMachineCaller.getLastCommittedIndex() > getAppliedIndex();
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

  private static <T extends AccessibleObject> T makeAccessible(T member) {
    member.setAccessible(true);
    return member;
  }

  private <T> T readField(String name, Class<T> type) {
    try {
      Field field = makeAccessible(NodeImpl.class.getDeclaredField(name));
      return type.cast(Objects.requireNonNull(field.get(node)));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft has no field NodeImpl." + name, e);
    }
  }
}
