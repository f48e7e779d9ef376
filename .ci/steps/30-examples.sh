#!/usr/bin/env bash
# Type-checks the examples, and runs both through a cluster.
set -euo pipefail

python3 -m venv target/examples-venv
. target/examples-venv/bin/activate
pip install --quiet --constraint python/requirements-dev.txt mypy pytest uv --requirement examples/requirements.txt
examples/ocr/download_model.sh

# A worker does not load the package's native module, so the source directory is enough.
search_path=$PWD/python:$PWD/python/tests:$PWD/examples/ocr
MYPYPATH=$search_path mypy --config-file= --strict examples
PYTHONPATH=$search_path pytest --quiet examples
