#!/usr/bin/env python3
"""Prints the cores and memory that the nodes of a running cluster use, by role."""

import argparse
import json
import os
import subprocess
import time
from collections import defaultdict
from typing import Any


def fetch_status(cluster_file: str) -> tuple[float, dict[str, Any]]:
    program = os.environ.get("CIRRUSKV", "cirruskv")
    start_time = time.monotonic()
    result = subprocess.run(
        [program, "status", "--json", "--cluster-file", cluster_file],
        stdout=subprocess.PIPE,
        check=False,  # An unavailable cluster still has a status.
    )
    return start_time, json.loads(result.stdout)


def print_role_usage(first: dict[str, Any], last: dict[str, Any], seconds: float) -> None:
    """Prints the usage between two statuses that are `seconds` apart."""
    start_seconds = {(node["address"], node["pid"]): node["cpu_seconds"] for node in first["nodes"]}
    samples: defaultdict[str, list[tuple[float, int]]] = defaultdict(list)
    for node in last["nodes"]:
        if (key := (node["address"], node["pid"])) in start_seconds:
            role = "+".join(name for name in node["roles"] if name != "coordinator") or "spare"
            cores = (node["cpu_seconds"] - start_seconds[key]) / seconds
            samples[role].append((cores, node["resident_bytes"]))

    print(f"generation {first['generation']} to {last['generation']}")
    print(f"{'role':<28}{'nodes':>6}{'cores':>8}{'busiest':>9}{'max MB':>8}")
    for role, usage in sorted(samples.items()):
        cores_by_node, bytes_by_node = zip(*usage, strict=True)
        print(
            f"{role:<28}{len(usage):>6}{sum(cores_by_node):>8.2f}{max(cores_by_node):>9.2f}"
            f"{max(bytes_by_node) // 10**6:>8}"
        )
    print(f"total cores {sum(cores for usage in samples.values() for cores, _ in usage):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file")
    parser.add_argument("--duration", type=float, default=20, help="seconds")
    arguments = parser.parse_args()
    start_time, first = fetch_status(arguments.cluster_file)
    time.sleep(arguments.duration)
    end_time, last = fetch_status(arguments.cluster_file)
    print_role_usage(first, last, end_time - start_time)


if __name__ == "__main__":
    main()
