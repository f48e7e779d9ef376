#!/usr/bin/env bash
# Runs the README's test command.
# Needs: build-tests
set -euo pipefail
.ci/test
