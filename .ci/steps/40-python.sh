#!/usr/bin/env bash
# Tests the Python package against clusters.
# Needs: build-release build-wheel
set -euo pipefail

. target/python-venv/bin/activate
pytest --quiet python
