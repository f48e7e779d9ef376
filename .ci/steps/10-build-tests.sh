#!/usr/bin/env bash
# Builds the Rust tests.
# Needs: crates
set -euo pipefail
.ci/test --no-run
# Otherwise the writeback of these gigabytes delays the syncs of the first timing tests.
sync --file-system target
