#!/usr/bin/env python3
"""Prints this machine's use of CPU, network, disk and memory, one JSON line per interval.

benchmarks/report_phases.py summarizes these lines for all machines.
"""

import argparse
import contextlib
import json
import os
import shutil
import socket
import time
from collections import defaultdict
from pathlib import Path

from machine_usage import (
    TICKS_PER_SECOND,
    count_tcp_segments,
    read_memory_bytes,
    read_process_seconds,
)

SECTOR_BYTES = 512
DISCARD_PORT = 9
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_machine_counters(interface: str) -> dict[str, float]:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    seconds = dict(zip(CPU_STATES, (count / TICKS_PER_SECOND for count in ticks), strict=True))
    counters = defaultdict(
        float, {state: seconds.pop(state) for state in ("idle", "iowait", "steal")}
    )
    counters["busy"] = sum(seconds.values())
    pressure = Path("/proc/pressure/cpu").read_text().split()
    counters["cpu_pressure"] = int(pressure[4].removeprefix("total=")) / 1e6
    counters["retransmissions"] = count_tcp_segments("RetransSegs")
    for name in ("rx_packets", "tx_packets", "rx_bytes", "tx_bytes"):
        counters[name] = int(Path("/sys/class/net", interface, "statistics", name).read_text())
    for device in Path("/sys/block").glob("*/device"):
        fields = [int(field) for field in (device.parent / "stat").read_text().split()]
        counters["disk_reads"] += fields[0]
        counters["disk_read_bytes"] += fields[2] * SECTOR_BYTES
        counters["disk_read_seconds"] += fields[3] / 1000
        counters["disk_write_bytes"] += fields[6] * SECTOR_BYTES
        counters["disk_busy"] += fields[9] / 1000
    return counters


def read_program_seconds() -> dict[str, tuple[float, float]]:
    """Returns the user and system seconds of each `cirruskv` process, by process id."""
    seconds = {}
    for path in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if path.read_text() == "cirruskv\n":
                seconds[path.parent.name] = read_process_seconds(int(path.parent.name))
    return seconds


def measure_round_trip_ms(host: str) -> float:
    """Times the refusal of a connection, which the peer's kernel sends, for at most 1 s."""
    with socket.socket() as probe:
        probe.settimeout(1)
        address = (socket.gethostbyname(host), DISCARD_PORT)
        start_time = time.monotonic()
        probe.connect_ex(address)
        return 1000 * (time.monotonic() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--role", required=True, help="the report groups machines by this label")
    parser.add_argument("--peer", required=True, help="the host to which round trips are measured")
    parser.add_argument("--interface", default="eth0", help="whose traffic is counted")
    parser.add_argument("--interval", type=float, default=5, help="seconds")
    arguments = parser.parse_args()
    start_time = time.time()
    start_counters = read_machine_counters(arguments.interface)
    start_seconds = read_program_seconds()
    while True:
        time.sleep(arguments.interval)
        round_trip_ms = measure_round_trip_ms(arguments.peer)
        end_time = time.time()
        counters = read_machine_counters(arguments.interface)
        seconds = read_program_seconds()
        increases = {name: value - start_counters[name] for name, value in counters.items()}
        for index, name in enumerate(("program_user", "program_system")):
            increases[name] = sum(
                times[index] - start_seconds.get(process_id, (0, 0))[index]
                for process_id, times in seconds.items()
            )
        sample = {
            "role": arguments.role,
            "start": round(start_time, 2),
            "end": round(end_time, 2),
            "core_count": os.cpu_count(),
            "round_trip_ms": round(round_trip_ms, 2),
            "available_memory_bytes": read_memory_bytes("MemAvailable"),
            "disk_bytes": shutil.disk_usage(arguments.data_directory).used,
            "rates": {
                name: round(increase / (end_time - start_time), 3)
                for name, increase in increases.items()
            },
        }
        print(json.dumps(sample), flush=True)
        start_time, start_counters, start_seconds = end_time, counters, seconds


if __name__ == "__main__":
    main()
