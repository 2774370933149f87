package io.spatefs.fuse.libfuse;

import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;

/** The C library's function with which the mount writes to the FUSE device itself. */
interface VectorIo {
  VectorIo LIBC =
      NativeLibrary.bindFunctions(VectorIo.class, Linker.nativeLinker().defaultLookup());

  long writev(int descriptor, MemorySegment vector, int count);
}
