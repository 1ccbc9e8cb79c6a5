#!/usr/bin/env python3
"""Measures a backup against a store with 100 ms and 30 MB/s for each connection.

Usage: measure_backup_limits.py MEGABYTES_PER_SECOND

It needs the environment of tests/known_issues/scripts: BUILD_DIRECTORY, LD_LIBRARY_PATH, and that
directory in PYTHONPATH. The store keeps about 90 s of the writes in memory.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BASE_PORT, Cluster, Outcome, run_scenario, wait_until, write_random_rows
from support_limits_store import BACKUP_URL, ObjectStore, get_backup_status

COMMITS_PER_SECOND = int(sys.argv[1])  # Each has 1 MB.
WRITER_COUNT = 8
STEADY_SECONDS = 20
STALL_SECONDS = 30
MAX_LAG_SECONDS = 5


def get_peak_megabytes(process_id: int) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) // 1000


def measure_lag(cluster: Cluster, store: ObjectStore) -> str:
    tenant = cluster.open_database().open_tenant(b"noisy")
    is_stopped = threading.Event()
    start_time = time.monotonic()

    def write_rows(index: int) -> int:
        commit_count = 0
        while not is_stopped.wait(start_time + index / COMMITS_PER_SECOND - time.monotonic()):
            write_random_rows(tenant, (b"%d/%d" % (index % 24, row) for row in range(10)), 100_000)
            index += WRITER_COUNT
            commit_count += 1
        return commit_count

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        commit_counts = executor.map(write_rows, range(WRITER_COUNT))
        try:
            max_lag = 0.0
            while time.monotonic() < start_time + STEADY_SECONDS:
                max_lag = max(max_lag, get_backup_status(cluster)["lag_seconds"])
                time.sleep(0.3)
            store.is_available.clear()
            time.sleep(STALL_SECONDS)
            store.is_available.set()
            stall_end_time = time.monotonic()
            wait_until(
                lambda: get_backup_status(cluster)["lag_seconds"] < MAX_LAG_SECONDS, "the lag", 120
            )
        finally:
            is_stopped.set()
        end_time = time.monotonic()
        megabytes_per_second = sum(commit_counts) / (end_time - start_time)
    return (
        f"{megabytes_per_second:.0f} MB/s written; lag at most {max_lag:.1f} s; below "
        f"{MAX_LAG_SECONDS} s again {end_time - stall_end_time:.1f} s after the stall; "
        f"{len(get_backup_status(cluster)['windows'])} window"
    )


def time_command(cluster: Cluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run_command(*arguments)
    return time.monotonic() - start_time


def measure_retention(cluster: Cluster, store: ObjectStore) -> str:
    old_names = [name for name in store.objects if "/data/" in name or "/manifests/" in name]

    def count_old_objects() -> int:
        return sum(name in store.objects for name in old_names)

    cluster.run_command("backup", "start", BACKUP_URL, "--retention", "1s")
    wait_until(lambda: count_old_objects() < len(old_names), "the first deletion", 200)
    start_time = time.monotonic()
    wait_until(lambda: count_old_objects() == 0, "the last deletion", 200)
    return f"{len(old_names)} objects deleted in {time.monotonic() - start_time:.1f} s"


def run_measurements(cluster: Cluster) -> Outcome:
    store = ObjectStore(BASE_PORT + 99, latency_seconds=0.1, bytes_per_second=30e6)
    cluster.start_nodes(range(5), "stateless")
    cluster.start_nodes([5], "log")
    cluster.start_nodes([6], "storage")
    cluster.create_database()
    for name in ("noisy", "empty"):
        cluster.run_command("tenant", "create", name)
    cluster.run_command("backup", "start", BACKUP_URL)
    results = [measure_lag(cluster, store)]
    peak_megabytes = max(get_peak_megabytes(cluster.nodes[index].pid) for index in range(5))
    results.append(f"stateless nodes at most {peak_megabytes} MB")
    cluster.run_command("backup", "stop")
    stored_bytes = sum(map(len, store.objects.values()))
    seconds = time_command(cluster, "backup", "verify", BACKUP_URL)
    results.append(f"{stored_bytes / 1e6:.0f} MB stored, and verified in {seconds:.1f} s")
    manifest_count = sum("/manifests/" in name for name in store.objects)
    seconds = time_command(cluster, "restore", BACKUP_URL, "--tenant", "empty", "--as", "copy")
    results.append(f"an empty tenant restored from {manifest_count} manifests in {seconds:.1f} s")
    results.append(measure_retention(cluster, store))
    return Outcome(True, "; ".join(results))


if __name__ == "__main__":
    run_scenario(run_measurements, replica_count=1, memory_mib=1024)
