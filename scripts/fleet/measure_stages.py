#!/usr/bin/env python3
"""Prints where the servers of a running cluster spend a request's time, and the slowest nodes.

The figures are the differences between two statuses. A mean is exact. A quantile is interpolated in
a bucket whose bounds differ by a factor of two. A role that starts between the statuses counts from
its start, and one that ends is missing.
"""

import argparse
import json
import math
import re
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from measure_roles import fetch_status, print_role_usage

Json = dict[str, Any]
Series = dict[str, float]  # By metric name.

# In the order in which a request passes them. docs/monitoring.md defines each.
STAGES = (
    "read_version_proxy_queue",
    "read_version_proxy_confirmation",
    "read_version_proxy_resolver_wait",
    "storage_read_version_wait",
    "storage_read_load",
    "commit_proxy_queue",
    "commit_proxy_resolution",
    "sequencer_resolver_wait",
    "commit_proxy_logging",
    "log_reorder_wait",
    "log_queue",
    "log_sync",
)
BUCKET_PATTERN = re.compile(r'(\w+)_seconds_bucket\{le="(.+)"\}')
PEER_PATTERN = re.compile(r'(\w+)_slowest_peer_waits_total\{peer="(.+)"\}')
SLOWEST_NODE_COUNT = 3


def list_counters(node: Json) -> dict[tuple[str, float], Series]:
    """Returns the monotonic series of each role, by its name and, for a log, its generation."""
    return {
        (role["role"], role.get("generation", 0)): {
            f"{role['role']}_{name}": value
            for name, value in role.items()
            if re.search(r"_(total|seconds_(bucket|sum|count))\b", name)
        }
        for role in node["metrics"]
    }


def sum_series(parts: list[Series]) -> Series:
    totals: defaultdict[str, float] = defaultdict(float)
    for part in parts:
        for name, value in part.items():
            totals[name] += value
    return dict(totals)


def compute_increases(first_node: Json, last_node: Json, has_recovered: bool) -> Series:
    start_counters = list_counters(first_node)
    increases = []
    for role, counters in list_counters(last_node).items():
        start = start_counters.get(role, {})
        is_replaced = has_recovered and role[0].endswith(("proxy", "sequencer", "resolver"))
        if is_replaced or any(value < start.get(name, 0) for name, value in counters.items()):
            start = {}
        increases.append({name: value - start.get(name, 0) for name, value in counters.items()})
    return sum_series(increases)


def compute_quantile_ms(buckets: list[tuple[float, float]], fraction: float) -> float:
    """`buckets` has ascending upper bounds in seconds, each with its cumulative count."""
    rank = fraction * buckets[-1][1]
    lower_bound = lower_count = 0.0
    for bound, count in buckets[:-1]:
        if count >= rank:
            share = (rank - lower_count) / (count - lower_count)
            return round(1000 * (lower_bound + share * (bound - lower_bound)), 3)
        lower_bound, lower_count = bound, count
    return 1000 * lower_bound


def summarize_stages(series: Series, seconds: float) -> Json:
    buckets: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
    for name, count in series.items():
        if match := BUCKET_PATTERN.fullmatch(name):
            buckets[match[1]].append((float(match[2]), count))
    return {
        stage: {
            "per_second": round(count / seconds, 1),
            "mean_ms": round(1000 * series[f"{stage}_seconds_sum"] / count, 3),
            "p50_ms": compute_quantile_ms(sorted(buckets[stage]), 0.5),
            "p99_ms": compute_quantile_ms(sorted(buckets[stage]), 0.99),
        }
        for stage in STAGES
        if (count := series.get(f"{stage}_seconds_count", 0)) > 0
    }


def summarize_slowest_peers(series: Series) -> Json:
    """Returns, for each kind of proxy, the share of its batches that each peer answered last."""
    waits: defaultdict[str, dict[str, tuple[float, float]]] = defaultdict(dict)
    for name, count in series.items():
        if count > 0 and (match := PEER_PATTERN.fullmatch(name)):
            waits[match[1]][match[2]] = count, series[name.replace("_waits_", "_wait_seconds_")]
    return {
        role: {
            peer: {
                "share": round(count / math.fsum(count for count, _ in peers.values()), 3),
                "mean_ms": round(1000 * seconds / count, 3),
            }
            for peer, (count, seconds) in sorted(peers.items(), key=lambda item: -item[1][0])
        }
        for role, peers in waits.items()
    }


def summarize_series(series: Series, seconds: float) -> Json:
    return {
        "stages": summarize_stages(series, seconds),
        "slowest_peers": summarize_slowest_peers(series),
        "rates": {
            name.removesuffix("_total"): round(increase / seconds, 1)
            for name, increase in sorted(series.items())
            if name.endswith("_total") and increase > 0
        },
    }


def make_report(first: Json, last: Json, seconds: float) -> Json:
    first_nodes = {(node["address"], node["pid"]): node for node in first["nodes"]}
    has_recovered = first["generation"] != last["generation"]
    nodes = {}
    all_series = []
    for node in last["nodes"]:
        first_node = first_nodes.get((node["address"], node["pid"]))
        # Without its first sample, the difference would include the node's whole lifetime.
        if first_node is None or not first_node["alive"] or not node["alive"]:
            continue
        if first_node["roles"] and not first_node["metrics"]:
            continue
        all_series.append(compute_increases(first_node, node, has_recovered))
        nodes[node["address"]] = {
            "zone": node["zone"],
            "roles": node["roles"],
            "cores": round((node["cpu_seconds"] - first_node["cpu_seconds"]) / seconds, 3),
            "probe_seconds": node.get("probe_seconds"),
            **summarize_series(all_series[-1], seconds),
        }
    return {
        "seconds": round(seconds, 3),
        "generations": [first["generation"], last["generation"]],
        "role_counts": last.get("role_counts"),
        "omitted_node_count": len(last["nodes"]) - len(nodes),
        **summarize_series(sum_series(all_series), seconds),
        "nodes": nodes,
    }


def print_report(report: Json) -> None:
    print(f"{report['role_counts']}; {report['omitted_node_count']} nodes omitted")
    print(f"{'stage (ms)':<33}{'per second':>11}{'mean':>8}{'p50':>8}{'p99':>8}  slowest: mean/p99")
    for stage, totals in report["stages"].items():
        times_by_address = {
            address: node["stages"][stage]
            for address, node in report["nodes"].items()
            if stage in node["stages"]
        }
        ranking = sorted(times_by_address.items(), key=lambda item: -item[1]["mean_ms"])
        slowest = ", ".join(
            f"{address} {times['mean_ms']:.1f}/{times['p99_ms']:.1f}"
            for address, times in ranking[:SLOWEST_NODE_COUNT]
        )
        print(
            f"{stage:<33}{totals['per_second']:>11.0f}{totals['mean_ms']:>8.2f}"
            f"{totals['p50_ms']:>8.2f}{totals['p99_ms']:>8.2f}  {slowest}"
        )
    for role, peers in report["slowest_peers"].items():
        shares = ", ".join(
            f"{peer} {wait['share']:.0%} ({wait['mean_ms']:.1f} ms)" for peer, wait in peers.items()
        )
        print(f"last to answer a {role}: {shares}")
    print("per second:", ", ".join(f"{name} {rate:.0f}" for name, rate in report["rates"].items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("cluster_file", nargs="?")
    source.add_argument(
        "--status-files", nargs=2, type=Path, metavar="FILE", help="saved from `status --json`"
    )
    parser.add_argument("--duration", type=float, required=True, help="seconds between the two")
    parser.add_argument("--output", type=Path, help="for JSON with the figures of every node")
    arguments = parser.parse_args()
    if arguments.duration <= 0:
        parser.error(f"--duration {arguments.duration} is not positive")
    if arguments.status_files is not None:
        first, last = (json.loads(path.read_text()) for path in arguments.status_files)
        seconds = arguments.duration
    else:
        start_time, first = fetch_status(arguments.cluster_file)
        time.sleep(max(0, start_time + arguments.duration - time.monotonic()))
        end_time, last = fetch_status(arguments.cluster_file)
        seconds = end_time - start_time
    report = make_report(first, last, seconds)
    if arguments.output is not None:
        arguments.output.write_text(json.dumps(report) + "\n")
    print_role_usage(first, last, seconds)
    print_report(report)
    if not report["stages"]:
        sys.exit(f"no node has served a request in {arguments.duration} s: {last['problems']}")


if __name__ == "__main__":
    main()
