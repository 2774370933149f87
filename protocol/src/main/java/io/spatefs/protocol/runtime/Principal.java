package io.spatefs.protocol.runtime;

import io.spatefs.protocol.security.Delegation;
import io.spatefs.protocol.wire.ActingUser;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryRow;
import java.util.List;

/**
 * An authenticated identity.
 *
 * @param superuser passes every permission check and may read cluster status
 * @param server holds the cluster secret
 * @param delegation the other users for whom it may send requests
 * @param userAlias a second owner name of this user, or the empty string
 * @param groupsIncomplete see {@code ActingUser.groups_incomplete}
 */
public record Principal(
    String user,
    List<String> groups,
    boolean superuser,
    boolean server,
    Delegation delegation,
    String userAlias,
    boolean groupsIncomplete) {
  public static final Principal SERVER = new Principal("root", List.of("root"), true, true);

  /** Creates an identity that can act for other users only if it is a superuser's. */
  public Principal(String user, List<String> groups, boolean superuser, boolean server) {
    this(user, groups, superuser, server, superuser ? Delegation.ALL_USERS : Delegation.NONE);
  }

  public Principal(
      String user, List<String> groups, boolean superuser, boolean server, Delegation delegation) {
    this(user, groups, superuser, server, delegation, "", false);
  }

  /** The caller must have checked that a {@link Delegation} covers {@code acting}. */
  public static Principal fromActingUser(ActingUser acting) {
    return new Principal(
        acting.getUser(),
        acting.getGroupsList(),
        acting.getSuperuser(),
        false,
        Delegation.NONE,
        acting.getUserAlias(),
        acting.getGroupsIncomplete());
  }

  public Principal withKnownGroups() {
    return new Principal(user, groups, superuser, server, delegation, userAlias, false);
  }

  public List<String> listNames() {
    return userAlias.isEmpty() ? List.of(user) : List.of(user, userAlias);
  }

  public boolean hasName(String owner) {
    return user.equals(owner) || (!userAlias.isEmpty() && userAlias.equals(owner));
  }

  public boolean isMemberOf(String group) {
    return groups.contains(group) || (groupsIncomplete && !Delegation.isRootName(group));
  }

  /** Returns whether the mode grants {@code access}, a sum of 4 (read), 2 (write) and 1. */
  public boolean hasAccess(Attributes entry, int access) {
    return hasAccess(entry.getMode(), entry.getOwner(), entry.getGroup(), access);
  }

  public boolean hasAccess(EntryRow entry, int access) {
    return hasAccess(entry.getMode(), entry.getOwner(), entry.getGroup(), access);
  }

  private boolean hasAccess(int mode, String owner, String group, int access) {
    if (superuser || (mode & access * 0111) == access * 0111) {
      return true;
    }
    int shift = hasName(owner) ? 6 : groups.contains(group) ? 3 : 0;
    return (mode >> shift & access) == access
        || (shift == 0 && isMemberOf(group) && (mode >> 3 & access) == access);
  }
}
