package io.spatefs.protocol.runtime;

import java.util.List;

/**
 * An authenticated identity.
 *
 * @param superuser passes every permission check and may read cluster status
 * @param server holds the cluster secret
 */
public record Principal(String user, List<String> groups, boolean superuser, boolean server) {
  public static final Principal SERVER = new Principal("root", List.of("root"), true, true);
}
