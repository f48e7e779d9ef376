#!/usr/bin/env bash
# Type-checks the examples, and runs both through a cluster.
# Needs: build-release build-wheel
# Session: own
set -euo pipefail

python3 -m venv target/examples-venv
. target/examples-venv/bin/activate
pip install --quiet --constraint python/requirements-dev.txt mypy pytest uv \
    --requirement examples/requirements.txt
pip install --quiet --force-reinstall dist/nearfield-*manylinux2014*.whl
examples/ocr/download_model.sh

search_path=$PWD/python/tests:$PWD/examples/ocr
MYPYPATH=$search_path mypy --config-file= --cache-dir target/examples-venv/mypy-cache --strict examples
PYTHONPATH=$search_path pytest --quiet examples
