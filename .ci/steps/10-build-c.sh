#!/usr/bin/env bash
# Builds the C library's package in dist/.
# Needs: crates
set -euo pipefail

# Unoptimized, because a release build takes minutes. Cargo locks a target directory while it builds.
rm -f dist/nearfield-c-*.tar.gz
CARGO_TARGET_DIR=$PWD/target/c CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_INCREMENTAL=0 \
    nice -n 5 c/build-package.sh dev
