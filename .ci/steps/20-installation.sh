#!/usr/bin/env bash
# Installs the binary and the Python package from built packages and from a git URL, and tests each.
# Needs: crates debian-packages
set -euo pipefail

repository=$PWD
# Outside the checkout, so that nothing is found through the workspace.
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
cd "$output_directory"

# These builds check packaging, not speed. They share only their third-party dependencies.
export CARGO_TARGET_DIR=$repository/target/install CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_INCREMENTAL=0
export MATURIN_PEP517_ARGS="--profile dev"

# Takes the name of the installation, pip's requirement, and cargo's source options.
install_products() {
    local prefix=$output_directory/$1 requirement=$2
    shift 2
    cargo clean --quiet --workspace --manifest-path "$repository/Cargo.toml"
    python3 -m venv "$prefix"
    "$prefix/bin/pip" install --quiet "$requirement" numpy pytest
    cargo install --quiet --debug --root "$prefix" "$@"
}

install_from_packages() {
    python3 -m venv build
    build/bin/pip install --quiet --constraint "$repository/python/requirements-dev.txt" maturin
    (
        cd "$repository/python"
        CARGO_TERM_QUIET=true "$output_directory/build/bin/maturin" sdist --out "$output_directory"
        cargo package --quiet --workspace --exclude nearfield-python --exclude nearfield-sim \
            --no-verify --allow-dirty --target-dir "$output_directory"
    )
    # The unpacked crates stand in for a registry that has them.
    local archive name patches=()
    for archive in package/nearfield*.crate; do
        name=$(basename "${archive%-*}")
        mkdir -p "crates/$name"
        tar -xf "$archive" --strip-components 1 -C "crates/$name"
        patches+=(--config "patch.crates-io.$name.path='$output_directory/crates/$name'")
    done
    install_products from-package ./nearfield-*.tar.gz --path crates/nearfield "${patches[@]}"
}

install_from_git() {
    # A new repository, because cargo cannot clone a shallow checkout.
    git init --quiet --initial-branch main source
    git -C "$repository" archive HEAD | tar -x -C source
    git -C source add --all
    git -C source -c user.name=CI -c user.email=ci@localhost commit --quiet --message "Copy HEAD"
    local url=file://$output_directory/source
    install_products from-git "git+$url#subdirectory=python" --locked --git "$url"
}

test_installation() (
    local prefix=$output_directory/$1
    cp -r "$repository/python/tests" "$prefix"
    cd "$prefix/tests"
    NEARFIELD_BINARY=$prefix/bin/nearfield "$prefix/bin/python" -m pytest --quiet \
        -p local_cluster -k "run_once or own_result or blobs"
)

(
    renice -n 5 "$BASHPID" > /dev/null
    install_from_packages
    install_from_git
)
test_installation from-package
test_installation from-git
