#!/usr/bin/env bash
# Runs the model checks of the claim protocol that have millions of states.
set -euo pipefail

# Selecting the workspace reuses the test binaries that are already built.
cargo test --workspace --lib -- --ignored model::tests::
