package io.spatefs.namenode.ops;

import java.util.List;

/** Signs a file's id for those who open it, so that they can lock it without a path. */
public interface OpenProofs {
  /** For a namenode whose clients all run in its own process. */
  OpenProofs UNSIGNED = List::of;

  /** Returns one signature for each key of the cluster secret. */
  List<Long> signFileId(long fileId);
}
