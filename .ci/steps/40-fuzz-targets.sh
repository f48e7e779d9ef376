#!/usr/bin/env bash
# The fuzz targets are outside the workspace, so the workspace's checks do not cover them.
set -euo pipefail
cargo fmt --manifest-path fuzz/Cargo.toml --check
cargo clippy --manifest-path fuzz/Cargo.toml --quiet -- -D warnings
