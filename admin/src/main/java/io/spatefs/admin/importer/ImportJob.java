package io.spatefs.admin.importer;

import io.spatefs.admin.content.ContentDirectory;
import io.spatefs.admin.source.SourceTree;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.protocol.SpatePath;

/**
 * What one import does, online or in bulk.
 *
 * @param copied whether the source's adopted files become blobs in {@code contents}
 */
public record ImportJob(
    SourceTree source,
    SpatePath destination,
    ContentDirectory contents,
    boolean copied,
    int threadCount,
    ProgressMeter progress) {

  /** Returns a string that only a job that may resume this one shares. */
  String getIdentity() {
    return source.getIdentity() + (copied ? ",copied" : "");
  }
}
