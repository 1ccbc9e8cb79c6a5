"""Disks of a realistic bandwidth, loads that fill the logs, and a probe of commit gaps."""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, run_transaction

VALUE_BYTES = 100_000


def get_parameter(name: str, default: float) -> float:
    return float(os.environ.get(name, default))


def print_progress(text: str) -> None:
    if os.environ.get("VERBOSE") == "1":
        print(time.strftime("%H:%M:%S"), text, file=sys.stderr, flush=True)


def make_disk_environment(
    cluster: Cluster,
    path: str,
    *,
    read_rate: float = 0,
    write_rate: float = 0,
    cache_bytes: float = 0,
) -> dict[str, str]:
    """Returns the environment of a node whose files below `path` have these rates in bytes/s."""
    library = cluster.directory / "disk_bandwidth_shim.so"
    return {
        "LD_PRELOAD": str(library)
        if library.exists()
        else cluster.build_shim("disk_bandwidth_shim"),
        "SLOW_PATH": path,
        "READ_BYTES_PER_SECOND": str(read_rate),
        "WRITE_BYTES_PER_SECOND": str(write_rate),
        "CACHE_BYTES": str(cache_bytes),
    }


def write_megabytes(tenant: Any, megabyte_count: int, key_count: int | None = None) -> None:
    """Commits incompressible values, 1 MB at a time. With `key_count`, it overwrites those keys."""

    def write_batch(batch: int) -> None:
        numbers = (10 * batch + offset for offset in range(10))
        keys = [b"%08d" % (number % key_count if key_count else number) for number in numbers]
        value = os.urandom(VALUE_BYTES)
        values = [value if key_count else os.urandom(VALUE_BYTES) for _ in keys]
        run_transaction(tenant, lambda transaction: list(map(transaction.set, keys, values)))

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(write_batch, range(megabyte_count)))


def count_segment_bytes(cluster: Cluster, index: int) -> int:
    paths = (cluster.get_data_directory(index) / "logs").glob("*/segment-*")
    return sum(path.stat().st_size for path in paths if path.exists())


class CommitProbe:
    """Increments one key in a thread, and records the monotonic time of each acknowledgment."""

    def __init__(self, tenant: Any, interval_seconds: float = 0.02) -> None:
        self.commit_times: list[float] = []

        def increment_key(transaction: Any) -> None:
            value = transaction.get(b"probe")
            transaction.set(b"probe", b"%d" % (int(bytes(value)) + 1 if value.present() else 1))

        def run_probe() -> None:
            while True:
                run_transaction(tenant, increment_key)
                self.commit_times.append(time.monotonic())
                time.sleep(interval_seconds)

        threading.Thread(target=run_probe, daemon=True).start()

    def count_commits_since(self, start_time: float) -> int:
        return sum(commit_time > start_time for commit_time in self.commit_times)

    def get_max_gap(self, start_time: float) -> float:
        times = [start_time, *(t for t in self.commit_times if t > start_time), time.monotonic()]
        return max(second - first for first, second in zip(times, times[1:], strict=False))
