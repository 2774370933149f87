#!/bin/sh
# Starts an HDFS NameNode with three JournalNodes, runs one workload of `spate bench run` on it,
# and removes it. Builds on first use. Example: bench-hdfs/run.sh pipeline --report hdfs.json
set -eu

root=$(dirname "$(dirname "$(readlink -f "$0")")")
. "$root/bin/find-jdk.sh"

target="$root/bench-hdfs/target"
if [ ! -f "$target/classpath" ]; then
  (cd "$root" && ./mvnw -B -q -Dquick -Phdfs -pl bench-hdfs -am package) >&2 </dev/null
fi

exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED \
  --sun-misc-unsafe-memory-access=allow -XX:+UseZGC -XX:ZCollectionIntervalMinor=2 \
  -Dorg.slf4j.simpleLogger.log.org.apache=error \
  -cp "$target/classes:$(cat "$target/classpath")" io.spatefs.bench.hdfs.HdfsBenchCommand "$@"
