"""Reads the kernel's counters for this machine and its server processes."""

import os
import time
from collections import defaultdict
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_labelled_value(path: str, label: str) -> int:
    fields = Path(path).read_text().split()
    return int(fields[fields.index(f"{label}:") + 1])


def read_memory_bytes(label: str) -> int:
    return read_labelled_value("/proc/meminfo", label) * 1024


def read_process_seconds(process_id: int) -> tuple[float, float]:
    """Returns the user and the system time of all threads."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) / TICKS_PER_SECOND, int(fields[12]) / TICKS_PER_SECOND


def count_tcp_segments(*counter_names: str) -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return sum(int(values[names.index(name)]) for name in counter_names)


def read_counters(process_ids: list[int], interface: str) -> dict[str, float]:
    counters: defaultdict[str, float] = defaultdict(float)
    for process_id in process_ids:
        counters["cpu_seconds"] += sum(read_process_seconds(process_id))
        for label in ("read_bytes", "write_bytes"):
            counters[f"disk_{label}"] += read_labelled_value(f"/proc/{process_id}/io", label)
    counters["tcp_segments"] = count_tcp_segments("InSegs", "OutSegs")
    for path in Path("/sys/class/net", interface, "statistics").glob("?x_packets"):
        counters["packets"] += int(path.read_text())
    counters["steal_seconds"] = int(Path("/proc/stat").read_text().split()[8]) / TICKS_PER_SECOND
    for device in Path("/sys/block").glob("*/device"):
        counters["disk_reads"] += int((device.parent / "stat").read_text().split()[0])
    return counters


def measure_usage(process_ids: list[int], interface: str, seconds: float) -> dict[str, float]:
    """Returns the increase per second of each counter over the next `seconds`."""
    start_counters = read_counters(process_ids, interface)
    time.sleep(seconds)
    return {
        name: (value - start_counters[name]) / seconds
        for name, value in read_counters(process_ids, interface).items()
    }
