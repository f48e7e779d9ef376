#!/usr/bin/env bash
# Installs the binary and the Python package outside the checkout, once from built packages and once
# from a git URL, and runs the main job with each installation. The git URL installs HEAD.
set -euo pipefail

repository=$PWD
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
# These builds check packaging, not speed. They share only their third-party dependencies.
export CARGO_TARGET_DIR=$repository/target/install CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_INCREMENTAL=0
export MATURIN_PEP517_ARGS="--profile dev"

# Takes the name of the installation, pip's requirement, and cargo's source options.
check_installation() {
    local prefix=$output_directory/$1 requirement=$2
    shift 2
    cargo clean --quiet --workspace --manifest-path "$repository/Cargo.toml"
    python3 -m venv "$prefix"
    "$prefix/bin/pip" install --quiet "$requirement" pytest
    cargo install --quiet --debug --root "$prefix" "$@"
    cp -r "$repository/python/tests" "$prefix/tests"
    (
        cd "$prefix/tests"
        NEARFIELD_BINARY=$prefix/bin/nearfield "$prefix/bin/python" -m pytest --quiet \
            -p local_cluster -k "run_once or own_result or blobs"
    )
}

python3 -m venv "$output_directory/build"
"$output_directory/build/bin/pip" install --quiet --constraint python/requirements-dev.txt maturin
(cd python && CARGO_TERM_QUIET=true "$output_directory/build/bin/maturin" sdist --out "$output_directory")
cargo package --quiet --workspace --exclude nearfield-python --exclude nearfield-sim \
    --no-verify --allow-dirty --target-dir "$output_directory"

cd "$output_directory"
# The unpacked crates stand in for a registry that has them.
patches=()
for archive in package/nearfield*.crate; do
    name=$(basename "${archive%-*}")
    mkdir -p "crates/$name" && tar -xf "$archive" --strip-components 1 -C "crates/$name"
    patches+=(--config "patch.crates-io.$name.path='$output_directory/crates/$name'")
done
check_installation from-package ./nearfield-*.tar.gz --path crates/nearfield "${patches[@]}"
check_installation from-git "git+file://$repository#subdirectory=python" \
    --locked --git "file://$repository" nearfield
