#!/bin/sh
# Runs Maven on JDK 25: the installed Maven if there is one, otherwise a verified download.
set -eu

. "$(dirname "$0")/bin/find-jdk.sh"
export MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}"

if command -v mvn >/dev/null; then
  exec mvn "$@"
fi

version=3.9.16
sha256=80ffca22aed9e8b9713a232f3394fd81d7f20322df75efdb2b047dbd3e3a23bb
maven_home="$HOME/.m2/wrapper/apache-maven-$version"
if [ ! -d "$maven_home" ]; then
  mkdir -p "$HOME/.m2/wrapper"
  download_directory=$(mktemp -d "$maven_home.XXXXXX")
  archive="$download_directory/maven.tar.gz"
  curl -fsSL -o "$archive" \
    "https://repo.maven.apache.org/maven2/org/apache/maven/apache-maven/$version/apache-maven-$version-bin.tar.gz"
  echo "$sha256  $archive" | sha256sum -c - >/dev/null
  tar -xzf "$archive" -C "$download_directory"
  mv "$download_directory/apache-maven-$version" "$maven_home"
  rm -r "$download_directory"
fi
exec "$maven_home/bin/mvn" "$@"
