#!/usr/bin/env bash
# The fault tests that wait for a lease to expire.
set -euo pipefail
cargo test --workspace --test faults -- --ignored --show-output
