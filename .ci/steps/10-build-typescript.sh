#!/usr/bin/env bash
# Builds the npm package in dist/, which type-checks it, and lints it with its WebAssembly core.
# Needs: crates debian-packages
set -euo pipefail
renice -n 5 $$ > /dev/null

readonly TARGET=wasm32-unknown-unknown
readonly TOOLCHAIN=$PWD/target/wasm-toolchain
if [[ ! -d $(rustc --print target-libdir --target $TARGET) ]]; then
    if command -v micromamba > /dev/null; then
        # Without dependencies, since those are a C toolchain of 1 GB.
        [[ -d $TOOLCHAIN ]] || micromamba create --quiet --yes --prefix "$TOOLCHAIN" \
            --channel conda-forge --no-deps rust=1.96 "rust-std-$TARGET=1.96.*=unix*" \
            "rust-std-$(uname -m)-unknown-linux-gnu=1.96"
        PATH=$TOOLCHAIN/bin:$PATH
    else
        rustup target add $TARGET
    fi
fi

typescript/build-package.sh
npm run --prefix typescript --silent lint
CARGO_TARGET_DIR=target/wasm cargo-clippy clippy --quiet --profile wasm --target $TARGET \
    -p nearfield-wasm -- -D warnings
