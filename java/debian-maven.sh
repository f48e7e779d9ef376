#!/usr/bin/env bash
# Usage: java/debian-maven.sh MAVEN_ARGUMENT...
# Runs Maven without a network, on the Debian packages that .ci/steps/00-debian-packages.sh lists.
set -euo pipefail
cd "$(dirname "$0")"
exec mvn --batch-mode --no-transfer-progress --settings debian-settings.xml \
    -Dmaven.repo.local=target/debian-repository -Dsurefire.version=2.22.3 "$@"
