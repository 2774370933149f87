package io.spatefs.namenode.resolve;

/** Whom a transaction works for, which decides its share of bounded resources. */
public enum RequestClass {
  CLIENT_READ,
  CLIENT_MUTATION,
  /** A step of an operation that has been admitted elsewhere, or of background work. */
  PEER
}
