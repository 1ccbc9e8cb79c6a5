#!/usr/bin/env python3
"""Prints this machine's busy cores and used memory and disk space, one JSON line per interval."""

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
        time.sleep(arguments.interval)
        busy_cores = (read_busy_seconds() - start_busy_seconds) / (time.monotonic() - start_time)
        sample = {
            "unix_time": round(time.time()),
            "busy_cores": round(busy_cores, 2),
            "memory_bytes": read_anonymous_bytes(),
            "disk_bytes": shutil.disk_usage(arguments.data_directory).used,
        }
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
