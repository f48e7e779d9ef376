#!/usr/bin/env bash
# Builds the Java library's jar in java/target, with the C package's shared library inside.
# Needs: build-c debian-packages
set -euo pipefail

rm -rf java/native java/target
java/add-native-library.sh dist/nearfield-c-*.tar.gz
nice -n 5 java/debian-maven.sh -Dmaven.compiler.failOnWarning -DskipTests package

# The version in pom.xml must be that of the workspace.
ls "java/target/nearfield-$(cargo pkgid --package nearfield-c | sed 's/.*[#@]//').jar"
