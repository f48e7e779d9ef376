#!/usr/bin/env bash
# Lints the workspace, the Python extension module, and the fuzz targets, which are outside it.
set -euo pipefail

export CARGO_TARGET_DIR=$PWD/target/lint CARGO_INCREMENTAL=0
cargo clippy --quiet --workspace --all-targets --locked -- -D warnings
cargo clippy --quiet --workspace --features nearfield-python/extension-module -- -D warnings
cargo fmt --manifest-path fuzz/Cargo.toml --check
cargo clippy --quiet --manifest-path fuzz/Cargo.toml -- -D warnings
