#!/usr/bin/env python3
"""Prints when the machines of a fleet finished each phase, and how they spent that time.

Each DIRECTORY belongs to one machine. It has `usage.jsonl` from scripts/fleet/record_usage.py, and
optionally `phases.jsonl` from scripts/fleet/time-phase.sh. The tables are Markdown.
"""

import argparse
import json
import math
import statistics
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

Record = dict[str, Any]
Usage = dict[str, float]

# Each column's value on one machine. The first six are percentages of its cores, and total 100.
COLUMNS: dict[str, Callable[[Usage], float]] = {
    "cirruskv user %": lambda usage: usage["program_user"] * usage["percent_per_core"],
    "cirruskv system %": lambda usage: usage["program_system"] * usage["percent_per_core"],
    "Other CPU %": lambda usage: (
        (usage["busy"] - usage["program_user"] - usage["program_system"])
        * usage["percent_per_core"]
    ),
    "Steal %": lambda usage: usage["steal"] * usage["percent_per_core"],
    "I/O wait %": lambda usage: usage["iowait"] * usage["percent_per_core"],
    "Idle %": lambda usage: usage["idle"] * usage["percent_per_core"],
    "CPU pressure %": lambda usage: 100 * usage["cpu_pressure"],
    "Disk busy %": lambda usage: 100 * usage["disk_busy"],
    "Disk reads/s": lambda usage: usage["disk_reads"],
    "Disk read MB/s": lambda usage: usage["disk_read_bytes"] / 1e6,
    "Disk write MB/s": lambda usage: usage["disk_write_bytes"] / 1e6,
    "Packets/s": lambda usage: usage["rx_packets"] + usage["tx_packets"],
    "Retransmissions/s": lambda usage: usage["retransmissions"],
    "Network MB/s": lambda usage: (usage["rx_bytes"] + usage["tx_bytes"]) / 1e6,
    "Round trip ms": lambda usage: usage["round_trip_ms"],
}


def read_records(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def compute_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def compute_usage(samples: list[Record]) -> Usage:
    usage = {
        name: statistics.fmean(sample["rates"][name] for sample in samples)
        for name in samples[0]["rates"]
    }
    total_cores = sum(usage[name] for name in ("busy", "steal", "iowait", "idle"))
    usage["percent_per_core"] = 100 / total_cores
    usage["round_trip_ms"] = statistics.median(sample["round_trip_ms"] for sample in samples)
    return usage


def print_row(label: str, usages: list[Usage]) -> None:
    means = (statistics.fmean(map(compute_value, usages)) for compute_value in COLUMNS.values())
    cells = (f"{mean:,.0f}" if mean >= 10 else f"{mean:.1f}" for mean in means)
    print(f"| {label} | {' | '.join(cells)} |")


def print_usage(samples_by_machine: dict[str, list[Record]], start: float, end: float) -> None:
    """Prints the mean machine of each role, and the one with the least idle time."""
    usages_by_role: defaultdict[str, dict[str, Usage]] = defaultdict(dict)
    for machine, all_samples in samples_by_machine.items():
        samples = [
            sample for sample in all_samples if start <= (sample["start"] + sample["end"]) / 2 < end
        ]
        if samples:
            usages_by_role[samples[0]["role"]][machine] = compute_usage(samples)
    print(f"\n| Machines | {' | '.join(COLUMNS)} |\n|{'---|' * (1 + len(COLUMNS))}")
    for role, usages in sorted(usages_by_role.items()):
        print_row(f"{len(usages)} {role}", list(usages.values()))
        if len(usages) > 1:
            _, machine = min((COLUMNS["Idle %"](usage), name) for name, usage in usages.items())
            print_row(f"The busiest, {machine}", [usages[machine]])
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, metavar="DIRECTORY")
    parser.add_argument(
        "--interval", nargs=2, type=float, metavar="UNIX_TIME", help="instead of the phases"
    )
    arguments = parser.parse_args()
    samples_by_machine = {
        directory.name: read_records(directory / "usage.jsonl")
        for directory in arguments.directories
    }
    if not any(samples_by_machine.values()):
        parser.error(f"none of the {len(arguments.directories)} directories has usage.jsonl")
    if arguments.interval:
        print_usage(samples_by_machine, *arguments.interval)
        return
    records_by_phase: defaultdict[str, dict[str, Record]] = defaultdict(dict)
    for directory in arguments.directories:
        for record in read_records(directory / "phases.jsonl"):
            records_by_phase[record["phase"]][directory.name] = record
    for phase, records in records_by_phase.items():
        start = min(record["start"] for record in records.values())
        durations = [record["end"] - start for record in records.values()]
        half, most, last = (compute_quantile(durations, fraction) for fraction in (0.5, 0.9, 1))
        _, last_machine = max((record["end"], name) for name, record in records.items())
        failure_count = sum(record["exit_status"] != 0 for record in records.values())
        print(
            f"{phase}, from {start:.0f} on {len(records)} machines ({failure_count} failed): half "
            f"after {half:.1f} s, 90% after {most:.1f} s, "
            f"the last ({last_machine}) after {last:.1f} s"
        )
        print_usage(samples_by_machine, start, start + most)


if __name__ == "__main__":
    main()
