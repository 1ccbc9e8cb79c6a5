#!/usr/bin/env python3
"""Measures how closely quotas hold on a running cluster, through FoundationDB's Python binding.

LD_LIBRARY_PATH must select our libfdb_c.so. Each scenario creates its own tenants, and clears them.
The scenario `full-disk` writes until the cluster refuses, so use it only on a small disk.
"""

import argparse
import os
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import fdb

fdb.api_version(730)

REPOSITORY = Path(__file__).resolve().parents[1]
VALUE_BYTES = 50_000
ROWS_PER_COMMIT = 10
COMMIT_BYTES = VALUE_BYTES * ROWS_PER_COMMIT
QUOTA_BYTES = 10_000_000
# storage_quota_exceeded and disk_full
SPACE_ERROR_CODES = {2225, 10000}


@contextmanager
def create_tenant(arguments: argparse.Namespace, *quota_options: str) -> Iterator[Any]:
    name = f"quota-{uuid.uuid4()}"
    for words in (["create", name], ["quota", name, *quota_options]):
        command = [arguments.cirruskv, "tenant", *words, "--cluster-file", arguments.cluster_file]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    tenant = fdb.open(arguments.cluster_file).open_tenant(name.encode())
    yield tenant
    del tenant[:]


def try_insert_rows(
    tenant: Any, row_count: int = ROWS_PER_COMMIT, value_bytes: int = VALUE_BYTES
) -> bool:
    """Returns False if the cluster refuses the commit for lack of space."""

    def insert_rows(tr: Any) -> None:
        for _ in range(row_count):
            tr[b"row/" + os.urandom(12)] = os.urandom(value_bytes)

    try:
        fdb.transactional(insert_rows)(tenant)
    except fdb.FDBError as error:
        if error.code not in SPACE_ERROR_CODES:
            raise
        return False
    return True


def count_successes(operation: Callable[[], bool], thread_count: int) -> tuple[int, float]:
    """Repeats `operation` on each thread until it returns False. Also returns the seconds taken."""
    start_time = time.monotonic()
    with ThreadPoolExecutor(thread_count) as pool:
        count = sum(pool.map(lambda _: sum(iter(operation, False)), range(thread_count)))
    return count, time.monotonic() - start_time


def measure_release_seconds(tenant: Any) -> float:
    del tenant[:]
    start_time = time.monotonic()
    while not try_insert_rows(tenant, 1, 1):
        time.sleep(0.1)
    return time.monotonic() - start_time


def measure_storage_quota(arguments: argparse.Namespace) -> str:
    with create_tenant(arguments, "--storage", str(QUOTA_BYTES)) as tenant:
        count, seconds = count_successes(lambda: try_insert_rows(tenant), arguments.threads)
        rate = count * COMMIT_BYTES / seconds
        overshoot_seconds = (count * COMMIT_BYTES - QUOTA_BYTES) / rate
        return (
            f"admitted {count * COMMIT_BYTES / 1e6:.0f} MB at {rate / 1e6:.0f} MB/s, "
            f"{overshoot_seconds:.2f} s too many; "
            f"released {measure_release_seconds(tenant):.1f} s after a clear"
        )


def measure_byte_rate(arguments: argparse.Namespace, operation: Callable[[], object]) -> str:
    end_time = time.monotonic() + arguments.duration
    count, _ = count_successes(
        lambda: bool(operation()) and time.monotonic() < end_time, arguments.threads
    )
    return f"{count * COMMIT_BYTES / arguments.duration / QUOTA_BYTES:.0%} of the quota"


def measure_write_rate(arguments: argparse.Namespace) -> str:
    with create_tenant(arguments, "--write-bytes-per-second", str(QUOTA_BYTES)) as tenant:
        return measure_byte_rate(arguments, lambda: try_insert_rows(tenant))


def measure_read_rate(arguments: argparse.Namespace) -> str:
    with create_tenant(arguments, "--read-bytes-per-second", str(QUOTA_BYTES)) as tenant:
        try_insert_rows(tenant)
        return measure_byte_rate(arguments, lambda: tenant[:])


def measure_full_disk(arguments: argparse.Namespace) -> str:
    """A neighbor inserts small rows, until --duration after the filling tenant's first refusal."""
    with create_tenant(arguments) as filler, create_tenant(arguments) as neighbor:
        end_time = float("inf")
        results: dict[str, list[bool]] = {"filler": [], "neighbor": []}

        def fill_disk() -> bool:
            nonlocal end_time
            is_accepted = try_insert_rows(filler)
            results["filler"].append(is_accepted)
            if not is_accepted:
                end_time = min(end_time, time.monotonic() + arguments.duration)
                time.sleep(0.2)
            return time.monotonic() < end_time

        max_seconds = 0.0
        with ThreadPoolExecutor() as pool:
            filling = pool.submit(count_successes, fill_disk, arguments.threads)
            while not filling.done():
                start_time = time.monotonic()
                results["neighbor"].append(try_insert_rows(neighbor, 1, 1000))
                max_seconds = max(max_seconds, time.monotonic() - start_time)
                time.sleep(0.01)
            filling.result()
        return (
            f"the filler stored {sum(results['filler']) * COMMIT_BYTES / 1e6:.0f} MB; "
            f"{results['neighbor'].count(False)} of the neighbor's {len(results['neighbor'])} "
            f"inserts were refused, and the slowest took {max_seconds:.2f} s; "
            f"released {measure_release_seconds(filler):.1f} s after a clear"
        )


SCENARIOS = {
    "storage": measure_storage_quota,
    "write-rate": measure_write_rate,
    "read-rate": measure_read_rate,
    "full-disk": measure_full_disk,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", choices=SCENARIOS, nargs="+")
    parser.add_argument("--cluster-file", required=True)
    parser.add_argument("--cirruskv", type=Path, default=REPOSITORY / "build/bin/cirruskv")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--duration", type=float, default=10, help="seconds")
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        print(f"{name}: {SCENARIOS[name](arguments)}", flush=True)


if __name__ == "__main__":
    main()
