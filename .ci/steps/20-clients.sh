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

# The tests use the portable wheel, unoptimized because a release build takes minutes.
rm -f dist/nearfield-*.whl
CARGO_PROFILE_DEV_OPT_LEVEL=0 python/build-wheel.sh --quiet
pip install --quiet --force-reinstall dist/nearfield-*manylinux2014*.whl
pytest --quiet python
pytest --quiet interop
