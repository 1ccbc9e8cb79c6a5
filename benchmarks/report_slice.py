#!/usr/bin/env python3
"""Summarizes one measurement of scripts/fleet/slice.py as a line of JSON.

Exits with status 1 if any client found a violation.
"""

import argparse
import json
import sys
from collections import defaultdict
from pathlib import Path

from merge_reports import Report, merge_reports

CLIENT_FIELDS = (
    "runs",
    "commits_per_second",
    "attempts_per_commit",
    "latency_ms",
    "max_latency_ms",
    "start_spread_seconds",
    "violations",
)
COUNTERS = ("tcp_segments", "packets", "disk_reads", "disk_read_bytes", "disk_write_bytes")


def read_reports(directories: list[Path], pattern: str) -> list[Report]:
    paths = (path for directory in directories for path in directory.rglob(pattern))
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def summarize_servers(machines: list[Report], transaction_rate: float) -> Report:
    def sum_rates(name: str) -> float:
        return float(sum(machine["rates"].get(name, 0) for machine in machines))

    cores_by_kind: defaultdict[str, float] = defaultdict(float)
    for machine in machines:
        cores_by_kind[machine["kind"]] += machine["rates"].get("cpu_seconds", 0)
    return {
        "server_machines": len(machines),
        "server_cores": round(sum_rates("cpu_seconds"), 2),
        "cores_by_kind": {kind: round(cores, 2) for kind, cores in cores_by_kind.items()},
        "stolen_cores": round(sum_rates("steal_seconds"), 2),
        "commits_per_server_core": round(transaction_rate / sum_rates("cpu_seconds")),
        "per_commit": {name: round(sum_rates(name) / transaction_rate, 2) for name in COUNTERS},
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, metavar="DIRECTORY")
    directories = parser.parse_args().directories
    reports = read_reports(directories, "report-*.json")
    machines = read_reports(directories, "usage.json")
    if not reports or not machines:
        parser.error(f"found {len(reports)} client reports and {len(machines)} usage files")
    merged = merge_reports(reports)
    summary = {name: merged[name] for name in CLIENT_FIELDS}
    print(json.dumps(summary | summarize_servers(machines, merged["commits_per_second"])))
    return int(merged["violations"] > 0)


if __name__ == "__main__":
    sys.exit(main())
