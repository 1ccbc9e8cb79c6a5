"""Renewed keys do not expire while the storage disks are full.

Trigger: a tenant renews many sessions for a day, and some leases for a few seconds. Another file
then takes all free space of the storage disks, until after the leases' deadline. Full disks must
not delay expiry (docs/expiry.md). CONTROL=1 leaves the disks their space. Needs root.
"""

import contextlib
import os
import subprocess
import sys
import threading
import time
from typing import Any

import fdb.impl
from harness import Cluster, Outcome, poll_until, run_scenario, run_transaction
from support_services_common import IS_CONTROL, TIME_TO_LIVE_KEY, list_absent_keys

SESSION_COUNT = 200_000
BATCH_KEY_COUNT = 2000
LEASE_KEYS = [b"z/%d" % index for index in range(100)]
FIRST_DEADLINE_SECONDS = 45
LEASE_RENEWAL_SECONDS = 45
OBSERVED_SECONDS = 30
STORAGE_NODES = range(3, 6)


def set_keys(database: Any, keys: list[bytes], deadline: float) -> None:
    def set_batch(transaction: Any) -> None:
        transaction.options.set_read_your_writes_disable()
        transaction[TIME_TO_LIVE_KEY] = b"%d" % max(1, 1000 * (deadline - time.monotonic()))
        for key in keys:
            fdb.impl._capi.fdb_transaction_set(transaction.tpointer, key, len(key), b"user", 4)

    run_transaction(database, set_batch)


def fill_disk(descriptor: int, stop: threading.Event) -> None:
    """Takes all free space until `stop` is set, and then releases it."""
    while not stop.wait(0.005):
        with contextlib.suppress(OSError):
            while True:
                os.write(descriptor, bytes(65536))
    os.ftruncate(descriptor, 0)


def count_leases(database: Any) -> int:
    absent_keys = run_transaction(database, lambda attempt: list_absent_keys(attempt, LEASE_KEYS))
    return len(LEASE_KEYS) - len(absent_keys)


def run_on_disk(cluster: Cluster, descriptor: int) -> Outcome:
    cluster.start_nodes(range(3), "stateless,log")
    cluster.start_nodes(STORAGE_NODES, "storage")
    cluster.create_database()
    database = cluster.open_database()
    first_deadline = time.monotonic() + FIRST_DEADLINE_SECONDS
    lease_deadline = first_deadline + LEASE_RENEWAL_SECONDS
    for first in range(0, SESSION_COUNT, BATCH_KEY_COUNT):
        keys = [b"s/%064d" % index for index in range(first, first + BATCH_KEY_COUNT)]
        set_keys(database, keys, first_deadline)
        set_keys(database, keys, first_deadline + 86_400)
    set_keys(database, LEASE_KEYS, first_deadline + 30)
    set_keys(database, LEASE_KEYS, lease_deadline)
    time.sleep(max(0, first_deadline - 5 - time.monotonic()))
    stop = threading.Event()
    if not IS_CONTROL:
        threading.Thread(target=fill_disk, args=(descriptor, stop), daemon=True).start()
    time.sleep(lease_deadline - time.monotonic())
    has_expired = poll_until(lambda: count_leases(database) == 0, OBSERVED_SECONDS)
    figure = (
        f"{count_leases(database)} of {len(LEASE_KEYS)} leases remain "
        f"{time.monotonic() - lease_deadline:.1f} s after their deadline"
    )
    stop.set()
    poll_until(lambda: count_leases(database) == 0, 20)
    return Outcome(
        has_expired,
        f"{figure}, and {count_leases(database)} once the disks have space; "
        f"{cluster.count_log_matches('write_awaits_space')} writes waited for space",
    )


def run(cluster: Cluster) -> Outcome:
    disk = cluster.directory / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500M", "tmpfs", disk], check=True)
    try:
        for index in STORAGE_NODES:
            (disk / str(index)).mkdir()
            cluster.get_data_directory(index).symlink_to(disk / str(index))
        return run_on_disk(cluster, os.open(disk / "filler", os.O_WRONLY | os.O_CREAT))
    finally:
        cluster.kill_processes()
        subprocess.run(["umount", "--lazy", disk], check=True)


if "HAS_MOUNT_NAMESPACE" not in os.environ:
    os.environ["HAS_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__])
run_scenario(run, memory_mib=256)
