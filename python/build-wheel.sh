#!/bin/sh
# Builds dist/nearfield-*.whl, which installs without Rust on CPython 3.10 or later and glibc 2.17 or
# later. Needs the packages of requirements-dev.txt. Zig links against that old glibc.
# Arguments go to maturin in place of --profile=production.
set -eu
cd "$(dirname "$0")"
# CPython ends daemon threads with pthread_exit, which unwinds with libgcc_s. Zig's own unwinder
# would misread that library's state, and crash the process.
exec maturin build --strip --zig --compatibility manylinux2014 --out ../dist \
    "${@:---profile=production}" -- -C "link-arg=$(cc -print-file-name=libgcc_s.so.1)"
