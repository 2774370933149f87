#!/bin/sh
# Runs the installed Maven on JDK 25.
set -eu

. "$(dirname "$0")/bin/find-jdk.sh"
export MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}"

if ! command -v mvn >/dev/null; then
  echo "mvnw: mvn not found: install Maven 3.8.7 or later, as with 'apt-get install maven'" >&2
  exit 1
fi
# A module's tests can start a cluster, which needs about 8 cores. Maven uses the first -T option.
exec mvn "$@" -T "$((($(nproc) + 7) / 8))"
