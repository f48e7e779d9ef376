#!/usr/bin/env bash
# Lints and type-checks all Python.
# Needs: build-wheel
set -euo pipefail

. target/python-venv/bin/activate
ruff format --check
ruff check
nice -n 19 mypy
