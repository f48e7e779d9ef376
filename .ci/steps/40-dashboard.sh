#!/usr/bin/env bash
# Lints and type-checks the dashboard, then tests it in headless Chromium against a real cluster.
# Needs: build-release debian-packages
set -euo pipefail

cd crates/nearfield-daemon/dashboard
npm ci --silent
npm run --silent check
npm test --silent
