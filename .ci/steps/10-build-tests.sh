#!/usr/bin/env bash
# Builds the Rust tests.
# Needs: crates
set -euo pipefail
.ci/test --no-run
