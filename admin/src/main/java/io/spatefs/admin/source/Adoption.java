package io.spatefs.admin.source;

/** What the entry of a source's regular file says about its bytes. */
public enum Adoption {
  /** Nothing: the file has a size, and cannot be read. */
  NONE,
  /** Where they lie. Spate only reads them. */
  READ_ONLY,
  /** Where they lie. Spate deletes them once no entry uses them. */
  OWNED
}
