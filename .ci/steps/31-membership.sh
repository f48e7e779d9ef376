#!/usr/bin/env bash
# The membership tests that last for a 90 s plan or a five-minute outage of the controllers.
set -euo pipefail
cargo test --workspace --test membership -- --ignored
