#!/usr/bin/env bash
# Usage: java/add-native-library.sh C_PACKAGE...
# Copies the shared library of each package of c/build-package.sh to where Maven adds it to the jar.
set -euo pipefail

for package in "${@:?name a package that c/build-package.sh has built}"; do
    case $package in
        *-x86_64-unknown-linux-gnu.tar.gz) platform=linux-x86-64 ;;
        *-aarch64-unknown-linux-gnu.tar.gz) platform=linux-aarch64 ;;
        *) echo "$0: $package is not a package for x86_64 or aarch64 with glibc" >&2 && exit 2 ;;
    esac
    directory=$(dirname "$0")/native/$platform
    mkdir -p "$directory"
    # JNA prefers an installed library, so this name differs from that of the C package.
    tar --extract --to-stdout --wildcards --file "$package" '*/lib/libnearfield.so.*' \
        > "$directory/libnearfield-java.so"
done
