package io.spatefs.bench.replay;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What to replay.
 *
 * @param closedLoop whether to ignore the lines' times
 * @param historyFile receives every operation and its result; null for none
 */
public record ReplayPlan(Path traceFile, boolean closedLoop, @Nullable Path historyFile) {}
