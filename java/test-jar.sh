#!/usr/bin/env bash
# Usage: c/tests/with-cluster.sh java/test-jar.sh JAR
# Runs the example outside the checkout, with only JAR and Debian's JNA.
set -euo pipefail

directory=$(mktemp --directory)
trap 'rm -r "$directory"' EXIT
cp "$1" "$directory/nearfield.jar"
cp "$(dirname "$0")/examples/ReadLabel.java" "$directory"
cd "$directory"
head --bytes 1000000 /dev/urandom > image
timeout 300 java -cp nearfield.jar:/usr/share/java/jna.jar ReadLabel.java \
    "$TEST_DATA_DIRECTORY" /test/read-blob < image > result
cmp image result
echo "the example passed with the jar"
