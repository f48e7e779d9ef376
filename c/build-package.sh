#!/usr/bin/env bash
# Usage: c/build-package.sh [PROFILE [TARGET]]
# Builds dist/nearfield-c-VERSION-TARGET.tar.gz, with the header, both libraries and the pkg-config
# file, and prints its path. PROFILE is Cargo's, by default production. TARGET is a Rust target.
set -euo pipefail
cd "$(dirname "$0")/.."

profile=${1:-production}
target=${2:-$(rustc --print host-tuple)}
version=$(cargo pkgid --package nearfield-c | sed 's/.*[#@]//')
soname=libnearfield.so.${version%.*}
name=nearfield-c-$version-$target
build_directory=${CARGO_TARGET_DIR:-target}/$target/${profile/#dev/debug}

# A background thread may outlive its last client, so dlclose must not unmap the library.
cargo rustc --quiet --locked --package nearfield-c --profile "$profile" --target "$target" \
    --crate-type cdylib,staticlib -- -C strip=symbols -C "link-arg=-Wl,-soname,$soname,-z,nodelete"

staging_directory=$(mktemp --directory)
trap 'rm -r "$staging_directory"' EXIT
prefix=$staging_directory/$name
install -D -m 644 c/include/nearfield.h "$prefix/include/nearfield.h"
install -D -m 644 LICENSE "$prefix/share/doc/nearfield-c/LICENSE"
install -D -m 644 "$build_directory/libnearfield_c.a" "$prefix/lib/libnearfield.a"
install -D -m 755 "$build_directory/libnearfield_c.so" "$prefix/lib/$soname"
ln -s "$soname" "$prefix/lib/libnearfield.so"
install -d "$prefix/lib/pkgconfig"
sed "s/@VERSION@/$version/" c/nearfield.pc.in > "$prefix/lib/pkgconfig/nearfield.pc"

mkdir -p dist
tar --create --gzip --owner 0 --group 0 --file "dist/$name.tar.gz" -C "$staging_directory" "$name"
echo "$PWD/dist/$name.tar.gz"
