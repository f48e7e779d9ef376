#!/bin/sh
# Installs this host's configuration, credentials, sysctls and units, and the binary if it is in this
# directory. Starts the nodes that are not running. It restarts and removes nothing.
set -eu
cd "$(dirname "$0")"

if [ -f nearfield ]; then
    install nearfield /usr/local/bin/
elif [ ! -x /usr/local/bin/nearfield ]; then
    echo "copy the nearfield binary to $PWD or /usr/local/bin first" >&2
    exit 1
fi
id nearfield >/dev/null 2>&1 ||
    useradd --system --user-group --home-dir /var/lib/nearfield --shell /usr/sbin/nologin nearfield
# On a host with `gpus`, these groups may own the device files.
for group in @DEVICE_GROUPS@; do
    if getent group "$group" >/dev/null; then
        usermod --append --groups "$group" nearfield
    fi
done
install -d -m 750 -o nearfield -g nearfield @DATA_DIRECTORY@

# The sandbox may kill the running functions when a key is replaced, so an unchanged file stays.
(cd etc && find . -type f) | while read -r file; do
    install -C -D -m 640 -g nearfield "etc/$file" "/etc/nearfield/$file"
done

# Links are idle between images. Restarting slow start would cost each image two round trips per link.
install -d /etc/sysctl.d
echo "net.ipv4.tcp_slow_start_after_idle = 0" >/etc/sysctl.d/60-nearfield.conf
sysctl --quiet --load /etc/sysctl.d/60-nearfield.conf ||
    echo "cannot apply /etc/sysctl.d/60-nearfield.conf; images on idle links will be slower" >&2

install -m 644 nearfield-*.service /etc/systemd/system/
systemctl daemon-reload
systemctl --quiet enable --now nearfield-*.service

# systemd reports success as soon as it has forked, even if the node then cannot start.
pids=$(systemctl show --property MainPID nearfield-*.service)
sleep 2
if [ "$pids" != "$(systemctl show --property MainPID nearfield-*.service)" ] ||
    echo "$pids" | grep -qx MainPID=0; then
    journalctl --no-pager --output cat --identifier nearfield --lines 20 >&2
    echo "a node exited within 2 s of its start" >&2
    exit 1
fi
