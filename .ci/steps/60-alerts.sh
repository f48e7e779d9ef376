#!/usr/bin/env bash
# Checks the example Prometheus configuration, and that each example alert fires.
# Needs: debian-packages
set -euo pipefail

# Installing the package would also start a Prometheus server, so it is only unpacked.
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
(cd "$directory" && apt-get download -qq prometheus && dpkg --extract prometheus_*.deb .)
"$directory/usr/bin/promtool" check config --syntax-only deploy/prometheus.yml
"$directory/usr/bin/promtool" test rules deploy/alerts.test.yml
