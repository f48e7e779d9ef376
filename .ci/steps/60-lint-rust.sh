#!/usr/bin/env bash
# Lints the workspace, the Python extension module, and the two packages outside the workspace.
# Needs: crates debian-packages
set -euo pipefail
renice -n 19 $$ > /dev/null

export CARGO_TARGET_DIR=$PWD/target/lint CARGO_INCREMENTAL=0
cargo fmt --all --check
cargo clippy --quiet --workspace --all-targets --locked -- -D warnings
cargo clippy --quiet --workspace --features nearfield-python/extension-module -- -D warnings
for manifest in .fuzz/Cargo.toml benchmarks/images/Cargo.toml; do
    cargo fmt --manifest-path "$manifest" --check
    cargo clippy --quiet --all-targets --manifest-path "$manifest" -- -D warnings
done
