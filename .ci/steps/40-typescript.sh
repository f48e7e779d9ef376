#!/usr/bin/env bash
# Installs the npm package outside the checkout, and tests it in Node.js and Chromium.
# Needs: build-release build-typescript
set -euo pipefail
typescript/test-package.sh
