#!/usr/bin/env bash
# Builds dist/nearfield-VERSION.tgz, which npm installs without Rust.
# Needs Node.js 20, and Rust with its WebAssembly target: rustup target add wasm32-unknown-unknown
set -euo pipefail
cd "$(dirname "$0")"

readonly TARGET=wasm32-unknown-unknown
readonly ROOT=${PWD%/*}
export CARGO_TARGET_DIR=$ROOT/target/wasm

if [[ ! -d $(rustc --print target-libdir --target $TARGET) ]]; then
    echo "$0: Rust lacks the target $TARGET; run: rustup target add $TARGET" >&2
    exit 1
fi
cargo build --quiet --locked --profile wasm --target $TARGET -p nearfield-wasm

# The generator must have exactly the library's version. Cargo does nothing if it is installed.
bindgen_id=$(cargo pkgid wasm-bindgen)
env -u CARGO_TARGET_DIR CARGO_PROFILE_DEV_DEBUG=false cargo install --quiet --locked --debug \
    --root "$ROOT/target/tools" --bin wasm-bindgen "wasm-bindgen-cli@${bindgen_id##*@}"

rm -rf dist generated
"$ROOT/target/tools/bin/wasm-bindgen" --target web --omit-default-module-path --remove-name-section \
    --out-dir generated --out-name core "$CARGO_TARGET_DIR/$TARGET/wasm/nearfield_wasm.wasm"
# As text, the module needs no support from a bundler and no request of its own.
echo "export default \"$(base64 < generated/core_bg.wasm | tr -d '\n')\";" > generated/core-base64.js
echo 'declare const text: string; export default text;' > generated/core-base64.d.ts

npm ci --silent
npx tsc
cp "$ROOT/LICENSE" .
mkdir -p "$ROOT/dist"
rm -f "$ROOT"/dist/nearfield-[0-9]*.tgz
npm pack --silent --pack-destination "$ROOT/dist"
