#!/usr/bin/env bash
# Lints all Python, tests the Python package, and tests third-party clients against a cluster.
set -euo pipefail

python3 -m venv target/clients-venv
. target/clients-venv/bin/activate
pip install --quiet --requirement python/requirements-dev.txt
npm ci --prefix interop --silent

ruff format --check
ruff check
mypy
npm run --prefix interop --silent check

(cd python && maturin develop --quiet)
pytest --quiet python
pytest --quiet interop
