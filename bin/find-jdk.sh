# Sourced by bin/spate and mvnw: exports JAVA_HOME as a JDK 25 or later, or exits.

is_supported_jdk() {
  [ -x "$1/bin/java" ] && grep -Eqs '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$1/release"
}

find_jdk() {
  default_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" /usr/lib/jvm/* /usr/lib64/jvm/* \
    /usr/java/* /opt/java/* /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME="$candidate"
      return
    fi
  done
  echo "spate: JDK 25 not found: install it from https://adoptium.net or set JAVA_HOME" >&2
  exit 1
}

find_jdk
