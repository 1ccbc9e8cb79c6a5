#!/usr/bin/env python3
"""Merges the JSON reports of concurrent `cirruskv bench` runs into one report.

Each input file holds one report on each line. Exits with status 1 if any run had a violation.
"""

import argparse
import json
import math
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

Report = dict[str, Any]

QUANTILES = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999}
SUMMED_FIELDS = (
    "clients",
    "processes",
    "offered_rate",
    "commits",
    "commits_per_second",
    "write_commits_per_second",
    "attempts",
    "unknown_outcomes",
    "client_cpu_seconds",
    "violations",
)


def compute_quantile_ms(counts_by_microseconds: Counter[int], fraction: float) -> float:
    remaining_count = math.ceil(fraction * counts_by_microseconds.total())
    for microseconds, count in sorted(counts_by_microseconds.items()):
        remaining_count -= count
        if remaining_count <= 0:
            return microseconds / 1000
    return 0.0


def merge_latencies(reports: list[Report]) -> Report:
    histograms: defaultdict[str, Counter[int]] = defaultdict(Counter)
    for report in reports:
        for name, buckets in report.get("histograms_us", {}).items():
            histograms[name].update(dict(buckets))
    return {
        name: {
            label: compute_quantile_ms(histogram, fraction) for label, fraction in QUANTILES.items()
        }
        for name, histogram in histograms.items()
    }


def merge_latencies_by_directory(reports: list[Report]) -> Report:
    return {
        directory: merge_latencies([item for item in reports if item["directory"] == directory])
        for directory in sorted({report["directory"] for report in reports})
    }


def compute_median_latencies(latencies: list[Report]) -> Report:
    """Returns the median of each quantile, among the `latencies` that have its histogram."""
    names = dict.fromkeys(name for latency in latencies for name in latency)
    return {
        name: {
            label: statistics.median_high(
                latency[name][label] for latency in latencies if name in latency
            )
            for label in QUANTILES
        }
        for name in names
    }


def merge_timelines(reports: list[Report]) -> list[Report]:
    read_only: Counter[int] = Counter()
    writing: Counter[int] = Counter()
    for report in reports:
        for entry in report["timeline"]:
            read_only[entry["unix_time"]] += entry["read_only"]
            writing[entry["unix_time"]] += entry["writing"]
    return [
        {"unix_time": second, "read_only": read_only[second], "writing": writing[second]}
        for second in sorted(read_only)
    ]


def find_common_gaps(reports: list[Report], run_count: int) -> list[Report]:
    """Returns the intervals in which at least `run_count` runs were inside a commit gap."""
    events = sorted(
        (gap[edge], change)
        for report in reports
        for gap in report["commit_gaps"]
        for edge, change in (("start", 1), ("end", -1))
    )
    gaps: list[Report] = []
    stalled_count = 0
    for unix_time, change in events:
        stalled_count += change
        if change == 1 and stalled_count == run_count:
            gaps.append({"start": unix_time})
        elif change == -1 and stalled_count == run_count - 1:
            gaps[-1].update(end=unix_time, seconds=round(unix_time - gaps[-1]["start"], 3))
    return gaps


def merge_reports(reports: list[Report]) -> Report:
    merged: Report = {"workload": reports[0]["workload"], "runs": len(reports)}
    merged |= {name: round(sum(report[name] for report in reports), 3) for name in SUMMED_FIELDS}
    start_times = [report["start_unix_time"] for report in reports]
    return merged | {
        "attempts_per_commit": round(merged["attempts"] / max(merged["commits"], 1), 3),
        "audited": all(report["audited"] for report in reports),
        "start_spread_seconds": round(max(start_times) - min(start_times), 3),
        "latency_ms": merge_latencies(reports),
        "median_run_latency_ms": compute_median_latencies(
            [report["latency_ms"] for report in reports]
        ),
        "max_latency_ms": max(report["max_latency_ms"] for report in reports),
        "longest_gap_of_one_run_ms": max(report["longest_commit_gap_ms"] for report in reports),
        "gaps_of_all_runs": find_common_gaps(reports, len(reports)),
        "gaps_of_half_the_runs": find_common_gaps(reports, math.ceil(len(reports) / 2)),
        "timeline": merge_timelines(reports),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--runs", type=int, help="fail unless there are this many reports")
    parser.add_argument(
        "--by-directory", action="store_true", help="add the latencies of each directory's reports"
    )
    arguments = parser.parse_args()
    reports_by_workload: defaultdict[str, list[Report]] = defaultdict(list)
    for path in arguments.paths:
        for line in path.read_text().splitlines():
            report = json.loads(line) | {"directory": str(path.parent)}
            reports_by_workload[report["workload"]].append(report)
    merged_reports = [merge_reports(reports) for reports in reports_by_workload.values()]
    for merged in merged_reports:
        if arguments.by_directory:
            reports = reports_by_workload[merged["workload"]]
            merged["latency_ms_by_directory"] = merge_latencies_by_directory(reports)
        print(json.dumps(merged))
    report_count = sum(merged["runs"] for merged in merged_reports)
    if report_count == 0 or arguments.runs not in (None, report_count):
        print(f"found {report_count} reports, expected {arguments.runs or 'some'}", file=sys.stderr)
        return 1
    return int(any(merged["violations"] for merged in merged_reports))


if __name__ == "__main__":
    sys.exit(main())
