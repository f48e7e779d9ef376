#!/usr/bin/env bash
# Type-checks the examples, and runs both through a cluster.
set -euo pipefail

python3 -m venv target/examples-venv
. target/examples-venv/bin/activate
pip install --quiet --requirement python/requirements-dev.txt uv --requirement examples/requirements.txt
examples/ocr/download_model.sh

# Unoptimized, because a release build takes minutes.
CARGO_PROFILE_DEV_OPT_LEVEL=0 python/build-wheel.sh --quiet
pip install --quiet --force-reinstall dist/nearfield-*manylinux2014*.whl

search_path=$PWD/python/tests:$PWD/examples/ocr
MYPYPATH=$search_path mypy --config-file= --strict examples
PYTHONPATH=$search_path pytest --quiet examples
