#!/usr/bin/env bash
# Downloads the dependencies, and checks that Cargo.lock is current before a build can update it.
set -euo pipefail
cargo fetch --quiet --locked
