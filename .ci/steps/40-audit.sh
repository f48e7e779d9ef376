#!/usr/bin/env bash
# Tests the audit's checks, then audits a secured local cluster under faults (docs/reference/audit.md).
# Needs: build-release debian-packages
# Session: own
set -euo pipefail

python3 -m unittest discover --start-directory audit/tests --top-level-directory .
rm -rf target/audit
python3 -m audit local --binary "$NEARFIELD_BINARY" target/audit
