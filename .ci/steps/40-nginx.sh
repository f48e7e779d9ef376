#!/usr/bin/env bash
# Tests deploy/nginx.conf against a cluster. It mostly waits for a call that outlasts nginx's default timeout.
# Needs: build-release build-wheel debian-packages
set -euo pipefail

. target/python-venv/bin/activate
PYTHONPATH=python/tests pytest --quiet deploy
