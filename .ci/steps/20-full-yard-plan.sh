#!/usr/bin/env bash
# A 90 s plan that 1,000 devices retry every 4 s must run once.
set -euo pipefail
cargo test --workspace --test main_job -- --ignored
