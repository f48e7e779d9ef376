#!/usr/bin/env bash
# Usage: c/tests/with-cluster.sh COMMAND...
# Runs COMMAND against a new cluster with TLS and functions.toml. $NEARFIELD_BINARY names the
# executable. COMMAND gets the cluster's data directory in $TEST_DATA_DIRECTORY, and the addresses of
# its edge routers in $TEST_EDGES. credentials/device.token in that directory may only call /test.
set -euo pipefail

directory=$(mktemp --directory)
export TEST_DATA_DIRECTORY=$directory/data
"${NEARFIELD_BINARY:-nearfield}" up --secure --compute-nodes 3 --data-dir "$TEST_DATA_DIRECTORY" \
    --functions "$(dirname "$0")/functions.toml" > /dev/null &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm -r "$directory"' EXIT
until [[ -e $TEST_DATA_DIRECTORY/cluster.json ]]; do
    kill -0 "$cluster_pid"
    sleep 0.1
done
"${NEARFIELD_BINARY:-nearfield}" credentials issue --data-dir "$TEST_DATA_DIRECTORY" --prefix /test \
    camera | cut --delimiter , --fields 2 > "$TEST_DATA_DIRECTORY/credentials/device.token"
TEST_EDGES=$(jq --raw-output '[.nodes[] | select(.role == "edge").ndn_address] | join(",")' \
    "$TEST_DATA_DIRECTORY/cluster.json") "$@"
