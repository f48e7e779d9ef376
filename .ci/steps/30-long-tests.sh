#!/usr/bin/env bash
# Runs every ignored Rust test: large model checks, lease expiries, 90 s plans, a five-minute outage.
# Needs: build-tests
set -euo pipefail
.ci/test --run-ignored only --profile long-tests
