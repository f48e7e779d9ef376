#!/usr/bin/env bash
# Lints the C sources, and tests the installed C package against a cluster with the address sanitizer.
# Needs: build-c build-release debian-packages
set -euo pipefail

mapfile -t sources < <(find c conformance/drivers -name '*.c' -o -name '*.cpp')
clang-format --style file:c/.clang-format --dry-run --Werror c/include/nearfield.h "${sources[@]}"
nice -n 19 clang-tidy --quiet --config-file c/.clang-tidy "${sources[@]}" -- -Ic/include
c/tests/with-cluster.sh c/tests/test-package.sh dist/nearfield-c-*.tar.gz
