#!/bin/sh
# Installs this host's configuration, credentials and units, and starts the nodes that are not
# running. It restarts and removes nothing.
set -eu
cd "$(dirname "$0")"

if [ ! -x /usr/local/bin/nearfield ]; then
    echo "install the nearfield binary as /usr/local/bin/nearfield first" >&2
    exit 1
fi
id nearfield >/dev/null 2>&1 ||
    useradd --system --user-group --home-dir /var/lib/nearfield --shell /usr/sbin/nologin nearfield

(cd etc && find . -type f) | while read -r file; do
    install -D -m 640 -g nearfield "etc/$file" "/etc/nearfield/$file"
done
install -m 644 nearfield-*.service /etc/systemd/system/
systemctl daemon-reload
systemctl enable --now nearfield-*.service
