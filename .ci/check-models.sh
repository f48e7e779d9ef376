#!/usr/bin/env bash
# Builds every test, then runs the model checks that have millions of states.
set -euo pipefail

cargo test --quiet --workspace --no-run
cargo test --workspace --lib -- --ignored model::
