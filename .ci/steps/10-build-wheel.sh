#!/usr/bin/env bash
# Builds the portable wheel in dist/, and installs it with the Python tools in target/python-venv.
# Needs: crates debian-packages
set -euo pipefail

python3 -m venv target/python-venv
. target/python-venv/bin/activate
pip install --quiet --requirement python/requirements-dev.txt

# Unoptimized, because a release build takes minutes. Cargo locks a target directory while it builds.
rm -f dist/nearfield-*.whl
CARGO_TARGET_DIR=$PWD/target/wheel CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_INCREMENTAL=0 \
    nice -n 5 python/build-wheel.sh --quiet
pip install --quiet --force-reinstall dist/nearfield-*manylinux2014*.whl
