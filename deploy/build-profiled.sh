#!/usr/bin/env bash
# Builds target/profiled/release/nearfield with profile-guided optimization. Arguments go to cargo.
# LLVM_PROFDATA names an llvm-profdata whose major version is that of LLVM in `rustc -vV`.
set -euo pipefail
cd "$(dirname "$0")/.."

profdata=${LLVM_PROFDATA:-llvm-profdata}
"$profdata" --version > /dev/null
binary=target/profiled/release/nearfield
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$directory"' EXIT

# Unlike RUSTFLAGS, --config adds to the flags of .cargo/config.toml.
cargo build --release --target-dir target/profiled "$@" \
    --config "build.rustflags = ['-Cprofile-generate=$directory/profiles']"

"$binary" up --secure --data-dir "$directory/cluster" > /dev/null &
until [[ -e $directory/cluster/cluster.json ]]; do
    kill -0 $!
    sleep 0.1
done
"$binary" bench --data-dir "$directory/cluster" --devices 100 --rate 2000 --duration 10s \
    --longest-plan 1s > /dev/null

# A node writes its profile only when it exits by itself, so one of each role is drained.
for node in edge-0 compute-0 zone-router-0; do
    pid=$(pgrep --oldest --full -- "--node $node --config $directory/")
    kill "$pid"
    tail --pid "$pid" --sleep-interval 0.1 --follow /dev/null
done

"$profdata" merge --output "$directory/merged.profdata" "$directory/profiles"
cargo build --release --target-dir target/profiled "$@" \
    --config "build.rustflags = ['-Cprofile-use=$directory/merged.profdata']" \
    --config "build.rustflags = ['-Clink-arg=-Wl,-z,keep-text-section-prefix']"
