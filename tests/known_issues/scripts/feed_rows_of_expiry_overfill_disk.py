"""On a full team, the feed rows of expiring keys fill the disk, and all its tenants lose their
reads.

Trigger: the tenant `cache` writes keys of KEY_BYTES with a time to live until it gets
`disk_full`, with about 700 of 1,000 MiB free. FEED_COUNT feeds are created before the keys are
due. No other program uses the disk, and no client writes any more. After 40 s of outage, the
script deletes the feeds and the tenant. CONTROL=1 creates no feed. ADD_MACHINES=1 also starts
new storage nodes during the outage. Needs root, for a tmpfs in a private mount namespace.
"""

import ctypes
import os
import shutil
import subprocess
import time

from harness import (
    CIRRUSKV,
    Cluster,
    Outcome,
    get_error_code,
    poll_until,
    run_scenario,
    run_transaction,
)
from support_leads_common import IS_CONTROL, TIME_TO_LIVE_KEY, print_progress
from support_stress import mount_small_disks

CLONE_NEWNS = 0x20000
DISK_FULL = 10000
DISK_MIB = int(os.environ.get("DISK_MIB", 1000))
KEY_BYTES = int(os.environ.get("KEY_BYTES", 1000))
FEED_COUNT = 0 if IS_CONTROL else int(os.environ.get("FEED_COUNT", 12))
REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", 1))
STORAGE_NODES = range(REPLICA_COUNT, 2 * REPLICA_COUNT)
EXPIRY_SECONDS = 50


def run_expiry_on_full_team(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(REPLICA_COUNT), "stateless,log")
    cluster.start_nodes(STORAGE_NODES, "storage")
    cluster.create_database()
    cluster.run_command("tenant", "create", "cache", "shop")
    cluster.run_command("shell", "--tenant", "shop", "-e", "set order paid")
    cache = cluster.open_database(20).open_tenant(b"cache")
    deadline, row_count = time.monotonic() + EXPIRY_SECONDS, 0
    rows_per_commit = 400_000 // KEY_BYTES

    def write_rows(transaction) -> None:
        transaction[TIME_TO_LIVE_KEY] = b"%d" % max(1, (deadline - time.monotonic()) * 1000)
        for index in range(row_count, row_count + rows_per_commit):
            transaction[b"%09d" % index + os.urandom(KEY_BYTES - 9)] = b"value"

    def get_used_mib() -> int:
        return shutil.disk_usage(cluster.get_data_directory(STORAGE_NODES[0])).used >> 20

    while not (code := get_error_code(lambda: run_transaction(cache, write_rows))):
        row_count += rows_per_commit
        time.sleep(0.02)
        if time.monotonic() > deadline - 3:
            raise TimeoutError(f"no disk_full after {row_count} rows")
    if code != DISK_FULL:
        raise RuntimeError(f"expected error {DISK_FULL}, got {code}")
    for index in range(FEED_COUNT):
        cluster.run_command("feed", "create", "cache", f"feed-{index}", "--prefix", "")
    time.sleep(deadline - time.monotonic())
    full_mib = peak_mib = get_used_mib()

    def is_neighbor_readable() -> bool:
        return "paid" in cluster.try_statements("get order", "shop", timeout_seconds=10).stdout

    while time.monotonic() < deadline + 50 and (is_readable := is_neighbor_readable()):
        peak_mib = max(peak_mib, get_used_mib())
        print_progress(get_used_mib())
        time.sleep(1)
    figure = f"{row_count} keys; the disk went from {full_mib} to {max(peak_mib, get_used_mib())} "
    figure += f"of {DISK_MIB} MiB"
    if is_readable:
        return Outcome(True, f"{figure}, and has {get_used_mib()}; `shop` stayed readable")

    outage_time = time.monotonic() - 10
    if poll_until(is_neighbor_readable, 30):
        outage_seconds = time.monotonic() - outage_time
        return Outcome(False, f"{figure}; `shop` was unreadable for {outage_seconds:.0f} s")
    for index in range(FEED_COUNT):
        cluster.run_command("feed", "delete", "cache", f"feed-{index}")
    deletion = cluster.start_process(
        CIRRUSKV, "tenant", "delete", "--force", "cache", stdout=subprocess.DEVNULL
    )
    if os.environ.get("ADD_MACHINES"):
        cluster.start_nodes(range(10, 10 + REPLICA_COUNT), "storage")
    has_returned = poll_until(is_neighbor_readable, int(os.environ.get("WAIT_SECONDS", 30)))
    print_progress(cluster.run_command("status"))
    return Outcome(
        False,
        f"{figure}; reads of `shop` time out; the feeds are deleted, and `tenant delete` has "
        f"exit code {deletion.poll()}; "
        f"{time.monotonic() - outage_time:.0f} s later, it is "
        f"{'readable' if has_returned else 'still unreadable'}, with {get_used_mib()} MiB used",
    )


def run_on_small_disks(cluster: Cluster) -> Outcome:
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise OSError("cannot create a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with mount_small_disks(cluster, STORAGE_NODES, DISK_MIB):
        return run_expiry_on_full_team(cluster)


run_scenario(run_on_small_disks, REPLICA_COUNT, memory_mib=256)
