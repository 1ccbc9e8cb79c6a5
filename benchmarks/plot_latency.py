#!/usr/bin/env python3
"""Plots p99 latency against throughput from open-loop `cirruskv bench --json` reports.

Each NAME=FILE argument is one system, with one report on each line of FILE. Needs matplotlib.
"""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("systems", nargs="+", metavar="NAME=FILE")
    arguments = parser.parse_args()

    figure, axes = pyplot.subplots(figsize=(7.5, 4), layout="constrained")
    for index, system in enumerate(arguments.systems):
        name, path = system.split("=", 1)
        reports = [json.loads(line) for line in Path(path).read_text().splitlines()]
        rates = [report["commits_per_second"] / 1000 for report in reports]
        for kind, style in (("writing", "o-"), ("read_only", ".--")):
            latencies = [report["latency_ms"][kind]["p99"] for report in reports]
            label = f"{name}, {kind.replace('_', '-')}"
            axes.plot(rates, latencies, style, color=f"C{index}", label=label)
    axes.axhline(20, color="gray", linewidth=0.8)
    axes.set(xlabel="thousand transactions/s", ylabel="p99 (ms)", yscale="log")
    axes.legend()
    figure.savefig(arguments.output_path)


if __name__ == "__main__":
    main()
