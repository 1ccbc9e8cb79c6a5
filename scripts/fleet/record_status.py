#!/usr/bin/env python3
"""Prints a summary of a cluster's status and of its backup, one JSON line per interval.

Each sample asks every node for its metrics, so use a long interval while latency is measured.
"""

import argparse
import json
import os
import subprocess
import time
from collections import defaultdict
from typing import Any

Report = dict[str, Any]

COPIED_FIELDS = (
    "available",
    "fully_replicated",
    "generation",
    "role_counts",
    "recovery",
    "problems",
    "throttling_reasons",
)


def fetch_report(cluster_file: str, *command: str) -> Report:
    """Returns an empty report if the command prints none."""
    program = os.environ.get("CIRRUSKV", "cirruskv")
    arguments = [program, *command, "--json", "--cluster-file", cluster_file]
    return dict(
        json.loads(subprocess.run(arguments, stdout=subprocess.PIPE, check=False).stdout or "{}")
    )


def summarize_status(status: Report) -> Report:
    zones_by_role: defaultdict[str, list[str]] = defaultdict(list)
    bytes_by_team: defaultdict[int, int] = defaultdict(int)
    incomplete_nodes = []
    for node in status.get("nodes", []):
        for role in set(node["roles"]) - {"storage"}:
            zones_by_role[role].append(node["zone"])
        if storage := node.get("storage"):
            team = storage["team"]
            bytes_by_team[team] = max(bytes_by_team[team], storage["stored_bytes"])
            if not storage["complete"]:
                incomplete_nodes.append(node["address"])
    teams = status.get("teams", [])
    return {name: status.get(name) for name in COPIED_FIELDS} | {
        "zones_by_role": zones_by_role,
        "shard_count": sum(team["shard_count"] for team in teams),
        "moving_shard_count": sum(team["incoming_shard_count"] for team in teams),
        "incomplete_nodes": incomplete_nodes,
        "team_megabytes": sorted(size // 10**6 for size in bytes_by_team.values()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file")
    parser.add_argument("--interval", type=float, default=10, help="seconds")
    arguments = parser.parse_args()
    while True:
        summary = {"unix_time": round(time.time(), 2)}
        summary |= summarize_status(fetch_report(arguments.cluster_file, "status"))
        backup = fetch_report(arguments.cluster_file, "backup", "status")
        print(json.dumps(summary | {"backup": backup}), flush=True)
        time.sleep(arguments.interval)


if __name__ == "__main__":
    main()
