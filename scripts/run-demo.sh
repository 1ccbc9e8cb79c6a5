#!/usr/bin/env bash
# Starts a triple-replicated cluster on loopback, undoes a range clear from a backup, runs the
# checked tenant-mix, and removes the cluster. Arguments go to `cirruskv bench`. BASE_PORT selects
# the first port.
set -euo pipefail

build_directory=$(realpath "$(dirname "$0")/../build")
cirruskv=$build_directory/bin/cirruskv
directory=$(mktemp --directory "$build_directory/cluster-XXXXXX")
trap '"$cirruskv" local stop --directory "$directory" >/dev/null; rm -rf "$directory"' EXIT
export FDB_CLUSTER_FILE=$directory/cirruskv.cluster

run_shell() { "$cirruskv" shell --tenant "$1" <<<"$2"; }

"$cirruskv" local start --directory "$directory" ${BASE_PORT:+--base-port "$BASE_PORT"}

"$cirruskv" tenant create shop
"$cirruskv" backup start "file://$directory/backup"
version=$(run_shell shop $'begin\nset order/1 paid\nset order/2 shipped\ncommit' | grep -o '[0-9]*$')
expected_rows=$(run_shell shop 'getrange order/')
run_shell shop 'clearrange order/ order0' >/dev/null
echo "Cleared the orders of tenant 'shop' after version $version."
"$cirruskv" restore "file://$directory/backup" --tenant shop --as shop-restored --version "$version"
restored_rows=$(run_shell shop-restored 'getrange order/')
echo "$restored_rows"
diff <(echo "$expected_rows") <(echo "$restored_rows")
"$cirruskv" backup stop

"$cirruskv" bench --workload tenant-mix "$@"
