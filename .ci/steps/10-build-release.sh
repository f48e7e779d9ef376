#!/usr/bin/env bash
# Builds $NEARFIELD_BINARY, as the README's first command does.
# Needs: crates
set -euo pipefail
# The longest test waits for build-tests, which therefore gets the CPU first.
nice -n 5 cargo build --release
