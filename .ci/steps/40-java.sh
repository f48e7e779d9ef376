#!/usr/bin/env bash
# Lints the Java sources, and tests the library and its jar against a cluster.
# Needs: build-java build-release
set -euo pipefail

npm ci --prefix java --silent
npm run --prefix java --silent check
# Debian's Checkstyle cannot parse a sealed interface.
mapfile -t sources < <(grep --recursive --files-without-match --include '*.java' 'sealed interface' \
    java/src java/examples conformance/drivers)
checkstyle -c java/checkstyle.xml "${sources[@]}"

c/tests/with-cluster.sh java/debian-maven.sh surefire:test
c/tests/with-cluster.sh java/test-jar.sh java/target/nearfield-*.jar
