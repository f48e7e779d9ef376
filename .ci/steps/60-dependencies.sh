#!/usr/bin/env bash
# Checks the licenses, sources and bans of the Rust dependencies against deny.toml.
# Needs: crates
set -euo pipefail

PATH=$PWD/target/tools/bin:$PATH
if ! cargo deny --version &> /dev/null; then
    nice -n 19 cargo install --quiet --locked --debug --root target/tools cargo-deny@0.19.0
fi
# `advisories` needs a database from github.com, so only the hosted workflow checks them.
cargo deny --locked check licenses bans sources
