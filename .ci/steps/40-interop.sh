#!/usr/bin/env bash
# Tests third-party NDN and HTTP clients against a cluster, and lints their JavaScript.
# Needs: build-release build-wheel debian-packages
set -euo pipefail

. target/python-venv/bin/activate
npm ci --prefix interop --silent
npm run --prefix interop --silent check
pytest --quiet interop
