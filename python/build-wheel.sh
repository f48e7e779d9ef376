#!/bin/sh
# Builds dist/nearfield-*.whl, which installs without Rust on CPython 3.10 or later and glibc 2.17 or
# later. Needs the packages of requirements-dev.txt. Zig links against that old glibc.
# Arguments go to maturin in place of --release.
set -eu
cd "$(dirname "$0")"
exec maturin build --strip --zig --compatibility manylinux2014 --out ../dist "${@:---release}"
