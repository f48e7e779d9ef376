#!/usr/bin/env bash
# Usage: conformance/drivers/c/build.sh C_PACKAGE [COMPILER_ARGUMENT...]
# Builds the driver in target/c-driver, against the package's shared library.
set -euo pipefail

directory=$(realpath "$(dirname "$0")")
prefix=$directory/../../../target/c-driver
mkdir -p "$prefix"
tar --extract --strip-components 1 --exclude '*.a' --file "$1" -C "$prefix"
cc -O2 -Wall -Wextra -Werror "${@:2}" -o "$prefix/driver" "$directory/driver.c" \
    -I"$prefix/include" -L"$prefix/lib" -Wl,-rpath,"$prefix/lib" -lnearfield
