#!/usr/bin/env bash
# Runs a command, and appends its start and end time to a file as one line of JSON.
#
#   time-phase.sh FILE PHASE COMMAND...
#
# Exits with the command's status. benchmarks/report_phases.py reads the file.
set -uo pipefail

if (($# < 3)); then
  sed -n '2,6s/^# \?//p' "$0" >&2
  exit 2
fi
file=$1 phase=$2
shift 2

start_time=$(date +%s.%3N)
"$@"
exit_status=$?
printf '{"phase": "%s", "start": %s, "end": %s, "exit_status": %d}\n' \
  "$phase" "$start_time" "$(date +%s.%3N)" $exit_status >>"$file"
exit $exit_status
