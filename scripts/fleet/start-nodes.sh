#!/usr/bin/env bash
# Starts this machine's nodes in the background, and leaves those that are running alone.
#
#   start-nodes.sh CLUSTER_FILE HOST FIRST_PORT DATA_ROOT LOG_DIRECTORY ROLES... [-- SERVER_OPTION...]
#
# Each ROLES argument, such as `storage` or `stateless,log`, is one node on the next port. HOST is
# the name by which others reach this machine, and its zone. CIRRUSKV names the program.
set -euo pipefail

if (($# < 6)); then
  sed -n '2,7s/^# \?//p' "$0" >&2
  exit 2
fi
cluster_file=$1 host=$2 port=$3 data_root=$4 log_directory=$5
shift 5
node_roles=()
while (($# > 0)) && [[ $1 != -- ]]; do
  node_roles+=("$1")
  shift
done
shift || true

mkdir -p "$log_directory"
for roles in "${node_roles[@]}"; do
  data_directory=$data_root/node-$port
  # A running node holds the lock of its data directory.
  if [[ ! -d $data_directory ]] || flock --nonblock "$data_directory" true; then
    "${CIRRUSKV:-cirruskv}" server --cluster-file "$cluster_file" --listen "0.0.0.0:$port" \
      --public-address "$host:$port" --zone "$host" --roles "$roles" \
      --data-directory "$data_directory" "$@" >>"$log_directory/node-$port.log" 2>&1 </dev/null &
  fi
  port=$((port + 1))
done
