#!/usr/bin/env python3
"""Prints this machine's CPU, network rates, memory and disk use, one JSON line per interval."""

import argparse
import json
import os
import shutil
import time
from pathlib import Path

from machine_usage import read_memory_bytes

# The layout of /proc/net/dev.
BYTES_COLUMN = 1
PACKETS_COLUMN = 2
TRANSMIT_COLUMN_OFFSET = 8


def read_busy_seconds() -> float:
    user, nice, system, _idle, _iowait, irq, softirq = map(
        int, Path("/proc/stat").read_text().split()[1:8]
    )
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def read_interface_counters(column: int) -> dict[str, int]:
    """Returns the sum of the receive and the transmit counter in `column`, by interface."""
    rows = (
        line.replace(":", " ").split()
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    )
    return {row[0]: int(row[column]) + int(row[column + TRANSMIT_COLUMN_OFFSET]) for row in rows}


def compute_rates(column: int, start_counts: dict[str, int], seconds: float) -> dict[str, int]:
    return {
        interface: round((count - start_counts.get(interface, 0)) / seconds)
        for interface, count in read_interface_counters(column).items()
        if count > 0
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--interval", type=float, default=10, help="seconds")
    arguments = parser.parse_args()
    while True:
        start_time, start_busy_seconds = time.monotonic(), read_busy_seconds()
        start_packets = read_interface_counters(PACKETS_COLUMN)
        start_bytes = read_interface_counters(BYTES_COLUMN)
        time.sleep(arguments.interval)
        elapsed_seconds = time.monotonic() - start_time
        sample = {
            "unix_time": round(time.time()),
            "busy_cores": round((read_busy_seconds() - start_busy_seconds) / elapsed_seconds, 2),
            "packets_per_second": compute_rates(PACKETS_COLUMN, start_packets, elapsed_seconds),
            "bytes_per_second": compute_rates(BYTES_COLUMN, start_bytes, elapsed_seconds),
            "memory_bytes": read_memory_bytes("AnonPages"),
            "disk_bytes": shutil.disk_usage(arguments.data_directory).used,
        }
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
