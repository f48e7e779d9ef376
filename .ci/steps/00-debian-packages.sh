#!/usr/bin/env bash
# Installs the Debian packages that later steps need, unless the machine already has the tool.
set -euo pipefail

packages=()
for tool in checkstyle chromium clang-format clang-tidy curl g++ jq npm pkg-config; do
    command -v "$tool" > /dev/null || packages+=("$tool")
done
command -v javac > /dev/null || packages+=(default-jdk-headless)
[[ -x /usr/sbin/nginx ]] || packages+=(nginx)
command -v mvn > /dev/null || packages+=(maven)
libraries=(libcmocka-dev junit5 libjna-java libmaven-{compiler,install,jar,resources}-plugin-java
    libsurefire-java)
for package in "${libraries[@]}"; do
    [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2> /dev/null) == installed ]] ||
        packages+=("$package")
done
python3 -c 'import ensurepip' 2> /dev/null || packages+=(python3-venv)
((${#packages[@]} > 0)) || exit 0

export DEBIAN_FRONTEND=noninteractive
apt-get -qq -o Acquire::Retries=3 update
apt-get -qq -o Acquire::Retries=3 -o DPkg::Lock::Timeout=120 install --no-install-recommends \
    "${packages[@]}" > /dev/null
