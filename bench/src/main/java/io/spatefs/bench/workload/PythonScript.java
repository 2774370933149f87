package io.spatefs.bench.workload;

import io.spatefs.protocol.wire.EntryType;
import java.util.List;

/** A Python process that imports NumPy from a shared environment. See journal/real-traffic.md. */
final class PythonScript {
  private static final String INTERPRETER = "bin/python3.12";
  private static final String STANDARD_LIBRARY = "lib/python3.12";
  private static final String EXTENSIONS = STANDARD_LIBRARY + "/lib-dynload";
  private static final String SITE_PACKAGES = STANDARD_LIBRARY + "/site-packages";
  private static final String NUMPY = SITE_PACKAGES + "/numpy";

  /** A directory of {@code moduleCount} modules, of which {@code importCount} are imported. */
  private record ModuleDirectory(String path, int moduleCount, int importCount) {}

  private static final List<ModuleDirectory> MODULE_DIRECTORIES =
      List.of(
          new ModuleDirectory(STANDARD_LIBRARY, 200, 27),
          new ModuleDirectory(STANDARD_LIBRARY + "/encodings", 120, 3),
          new ModuleDirectory(STANDARD_LIBRARY + "/re", 5, 5),
          new ModuleDirectory(STANDARD_LIBRARY + "/collections", 2, 2),
          new ModuleDirectory(STANDARD_LIBRARY + "/ctypes", 5, 2),
          new ModuleDirectory(SITE_PACKAGES, 76, 0),
          new ModuleDirectory(NUMPY, 30, 10),
          new ModuleDirectory(NUMPY + "/_utils", 6, 3),
          new ModuleDirectory(NUMPY + "/_core", 60, 26),
          new ModuleDirectory(NUMPY + "/lib", 60, 29),
          new ModuleDirectory(NUMPY + "/matrixlib", 4, 2),
          new ModuleDirectory(NUMPY + "/linalg", 6, 3),
          new ModuleDirectory(NUMPY + "/_typing", 12, 8));

  private static final int EXTENSION_COUNT = 48;

  private PythonScript() {}

  static TaskScript createScript() {
    TaskScriptBuilder script = new TaskScriptBuilder();
    installEnvironment(script);
    // The dynamic loader and the interpreter probe these paths, of which only the first exists.
    for (int pass = 0; pass < 3; pass++) {
      script.statPaths(
          INTERPRETER,
          "lib/glibc-hwcaps",
          "lib/tls",
          "lib/x86_64",
          "bin/lib",
          "pyvenv.cfg",
          "bin/pyvenv.cfg",
          "lib/python312.zip",
          "lib/libpthread.so.0");
    }
    for (ModuleDirectory directory : MODULE_DIRECTORIES) {
      script.listDirectory(directory.path);
      for (int index = 0; index < directory.importCount; index++) {
        String source = formatSource(directory, index);
        script.statPaths(source, formatBytecode(directory, index), source);
      }
    }
    script.listDirectory(EXTENSIONS);
    for (int index = 0; index < EXTENSION_COUNT; index++) {
      String library = formatLibrary(index);
      script.statPaths(
          formatExtension(index), EXTENSIONS + library, "lib" + library, "lib" + library);
    }
    return script.build();
  }

  private static void installEnvironment(TaskScriptBuilder script) {
    script.addSharedEntry(INTERPRETER, EntryType.FILE);
    for (ModuleDirectory directory : MODULE_DIRECTORIES) {
      for (int index = 0; index < directory.moduleCount; index++) {
        script.addSharedEntry(formatSource(directory, index), EntryType.FILE);
      }
      for (int index = 0; index < directory.importCount; index++) {
        script.addSharedEntry(formatBytecode(directory, index), EntryType.FILE);
      }
    }
    for (int index = 0; index < EXTENSION_COUNT; index++) {
      script.addSharedEntry(formatExtension(index), EntryType.FILE);
      script.addSharedEntry("lib" + formatLibrary(index), EntryType.FILE);
    }
  }

  private static String formatSource(ModuleDirectory directory, int index) {
    return directory.path + "/module_" + index + ".py";
  }

  private static String formatBytecode(ModuleDirectory directory, int index) {
    return directory.path + "/__pycache__/module_" + index + ".cpython-312.pyc";
  }

  private static String formatExtension(int index) {
    return EXTENSIONS + "/_module_" + index + ".cpython-312-x86_64-linux-gnu.so";
  }

  private static String formatLibrary(int index) {
    return "/libnative" + index + ".so.1";
  }
}
