#!/usr/bin/env bash
# Runs the conformance suite against every device library.
# Needs: build-release build-wheel build-typescript build-c build-java
set -euo pipefail

# With the binary's package selected too, Cargo reuses the dependencies that build-release compiled.
nice -n 5 cargo build --quiet --release -p nearfield -p nearfield-client --example conformance_driver
conformance/drivers/c/build.sh dist/nearfield-c-*.tar.gz -fsanitize=address
. target/python-venv/bin/activate
pytest --quiet conformance
