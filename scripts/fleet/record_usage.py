#!/usr/bin/env python3
"""Prints this machine's CPU, packet rates, memory and disk use, one JSON line per interval."""

import argparse
import json
import os
import shutil
import time
from pathlib import Path


def read_busy_seconds() -> float:
    user, nice, system, _idle, _iowait, irq, softirq = map(
        int, Path("/proc/stat").read_text().split()[1:8]
    )
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def read_packet_counts() -> dict[str, int]:
    """Returns the packets received and sent, by interface."""
    rows = (
        line.replace(":", " ").split()
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    )
    return {row[0]: int(row[2]) + int(row[10]) for row in rows}


def read_anonymous_bytes() -> int:
    fields = Path("/proc/meminfo").read_text().split()
    return int(fields[fields.index("AnonPages:") + 1]) * 1024


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--interval", type=float, default=10, help="seconds")
    arguments = parser.parse_args()
    while True:
        start_time, start_busy_seconds = time.monotonic(), read_busy_seconds()
        start_packet_counts = read_packet_counts()
        time.sleep(arguments.interval)
        elapsed_seconds = time.monotonic() - start_time
        sample = {
            "unix_time": round(time.time()),
            "busy_cores": round((read_busy_seconds() - start_busy_seconds) / elapsed_seconds, 2),
            "packets_per_second": {
                interface: round((count - start_packet_counts.get(interface, 0)) / elapsed_seconds)
                for interface, count in read_packet_counts().items()
                if count > 0
            },
            "memory_bytes": read_anonymous_bytes(),
            "disk_bytes": shutil.disk_usage(arguments.data_directory).used,
        }
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
