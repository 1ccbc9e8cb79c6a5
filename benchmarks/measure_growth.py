#!/usr/bin/env python3
"""Runs each untuned workload at two sizes, and prints how its CPU time per commit grows.

Further arguments, such as `--cluster-file F --library L`, go to `cirruskv bench`.
"""

import argparse
import json
import subprocess
from pathlib import Path

CIRRUSKV = Path(__file__).resolve().parent.parent / "build/bin/cirruskv"
MICROSECONDS_PER_SECOND = 1e6

# The arguments of each case, which end with its size option, and the two sizes.
CASES = {
    "values": ("--workload large-values --keys 500 --value-bytes", 10_000, 100_000),
    "large-writes": ("--workload large-transactions --keys 1000 --keys-per-write", 10, 99),
    "small-writes": ("--workload bulk-load --clients 2 --keys-per-write", 3_000, 30_000),
    "reverse-scan": ("--workload reverse-scan --clients 4 --scan-rows", 10_000, 100_000),
    "clear": ("--workload wide-clear --clear-keys", 10_000, 100_000),
    "conflict-ranges": ("--workload conflict-ranges --clients 4 --conflict-ranges", 2_000, 20_000),
    "sequential": ("--workload sequential-keys --keys-per-write", 1, 10),
    "read-your-writes": ("--workload read-your-writes --clients 4 --keys-per-write", 500, 5_000),
    "threads": ("--workload tenant-mix --keys 200000 --clients 500 --threads", 1, 10),
}


def measure_costs(bench_arguments: list[str]) -> tuple[float, float, float]:
    """Returns the commits/s, and the client's and the servers' microseconds of CPU per commit."""
    command = [str(CIRRUSKV), "bench", "--json", "--quiet", "--no-audit", "--processes", "1"]
    output = subprocess.run(command + bench_arguments, check=True, stdout=subprocess.PIPE).stdout
    report = json.loads(output)
    return (
        report["commits_per_second"],
        MICROSECONDS_PER_SECOND / report["commits_per_client_core"],
        MICROSECONDS_PER_SECOND / report["commits_per_server_core"],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments, bench_arguments = parser.parse_known_args()

    for name in arguments.cases:
        case_arguments, *sizes = CASES[name]
        small, large = (
            measure_costs([*case_arguments.split(), str(size), *bench_arguments]) for size in sizes
        )
        print(
            f"{name} {sizes[0]}, {sizes[1]}: {small[0]:.0f}, {large[0]:.1f}/s; "
            f"client {small[1]:.1f}, {large[1]:.1f} µs (x{large[1] / small[1]:.1f}); "
            f"servers {small[2]:.1f}, {large[2]:.1f} µs (x{large[2] / small[2]:.1f})",
            flush=True,
        )


if __name__ == "__main__":
    main()
