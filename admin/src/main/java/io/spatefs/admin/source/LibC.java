package io.spatefs.admin.source;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Calls libc functions that return a long. */
@SuppressWarnings("restricted")
final class LibC {
  interface NativeCall {
    long invoke() throws Throwable;
  }

  private LibC() {}

  /** The handle's first argument is a segment that receives errno. */
  static MethodHandle bindFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_LONG, parameters),
        Linker.Option.captureCallState("errno"));
  }

  static long callFunction(NativeCall function) {
    try {
      return function.invoke();
    } catch (Throwable e) {
      throw new LinkageError("a libc call failed", e);
    }
  }
}
