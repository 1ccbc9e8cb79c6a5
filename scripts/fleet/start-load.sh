#!/usr/bin/env bash
# Starts this machine's share of a benchmark that many independent client processes run together.
#
#   start-load.sh OUTPUT_DIRECTORY FIRST_INDEX PROCESS_COUNT TOTAL_PROCESS_COUNT BENCH_OPTION...
#
# Options such as --rate apply to each process. Returns when all of them have ended, and fails if
# one failed. benchmarks/merge_reports.py combines the reports. CIRRUSKV names the program.
set -euo pipefail

if (($# < 4)); then
  sed -n '2,7s/^# \?//p' "$0" >&2
  exit 2
fi
output_directory=$1 first_index=$2 process_count=$3 total_process_count=$4
shift 4

mkdir -p "$output_directory"
process_ids=()
for ((index = first_index; index < first_index + process_count; ++index)); do
  "${CIRRUSKV:-cirruskv}" bench --partition "$index/$total_process_count" --processes 1 \
    --threads 1 --no-server-cpu --quiet --json "$@" \
    >"$output_directory/report-$index.json" 2>>"$output_directory/errors.log" &
  process_ids+=($!)
done
exit_status=0
for process_id in "${process_ids[@]}"; do wait "$process_id" || exit_status=1; done
exit $exit_status
