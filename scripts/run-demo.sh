#!/usr/bin/env bash
# Starts a triple-replicated cluster on loopback, runs the checked tenant-mix, and removes the
# cluster. Arguments go to `cirruskv bench`. BASE_PORT selects the first port.
set -euo pipefail

cirruskv=$(dirname "$0")/../build/bin/cirruskv
directory=$(mktemp --directory "$(dirname "$0")/../build/cluster-XXXXXX")
trap '"$cirruskv" local stop --directory "$directory" >/dev/null; rm -rf "$directory"' EXIT

"$cirruskv" local start --directory "$directory" ${BASE_PORT:+--base-port "$BASE_PORT"}
"$cirruskv" bench --workload tenant-mix --cluster-file "$directory/cirruskv.cluster" "$@"
