#!/usr/bin/env bash
# Installs the tarball of build-package.sh outside the checkout, and tests it in Node.js and Chromium.
# NEARFIELD_BINARY names the executable that runs the clusters.
set -euo pipefail
package_directory=$(cd "$(dirname "$0")" && pwd)
export NEARFIELD_TEST_FUNCTIONS=$package_directory/../conformance/functions.toml

project_directory=$(mktemp -d)
trap 'rm -rf "$project_directory"' EXIT
cd "$project_directory"
echo '{"type": "module"}' > package.json
npm install --silent --prefer-offline "$package_directory"/../dist/nearfield-[0-9]*.tgz
ln -s "$package_directory"/node_modules/{esbuild,playwright-core} node_modules
cp -r "$package_directory/tests" .

for module_options in '--module nodenext' '--module preserve'; do
    # shellcheck disable=SC2086 # an option and its value
    "$package_directory/node_modules/.bin/tsc" --noEmit --strict --target es2022 $module_options tests/types.ts
done
node --test --test-concurrency 1 --test-timeout 600000 --test-reporter spec tests/*.test.js
