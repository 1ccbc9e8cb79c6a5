"""On a full team, one tenant's queue consumers take the team's whole budget of 2 MiB/s. Another
tenant can then hardly drain its queue, and its feed omits its small changes.

Trigger: a file fills the disk of the only storage node until the team refuses growth. The tenant
`noisy` then receives batches of 100 kB items from its queue, in NOISY_THREAD_COUNT threads. The
tenant `quiet` moves and clears rows of 100 bytes, and follows its feed. With CONTROL=1, `noisy`
is idle. Needs root, for a tmpfs in a private mount namespace.
"""

import ctypes
import os
import shutil
import subprocess
import threading
import time
from typing import Any

from harness import (
    Cluster,
    Outcome,
    get_error_code,
    run_scenario,
    run_transaction,
    wait_until,
    write_random_rows,
)
from support_leads_common import IS_CONTROL
from support_stress import mount_small_disks

CLONE_NEWNS = 0x20000
DISK_FULL = 10000
FEED_POSITION_TRIMMED = 10502
NOISY_THREAD_COUNT = int(os.environ.get("NOISY_THREAD_COUNT", 8))
BATCH_ITEM_COUNT = int(os.environ.get("BATCH_ITEM_COUNT", 10))
LOAD_SECONDS = int(os.environ.get("LOAD_SECONDS", 30))
CHANGES = b"\xff\xff/changes/sessions/"


def move_rows(tenant: Any, prefix: bytes, row_count: int) -> None:
    """Gives the first rows of `prefix` later keys of the same size, as a queue's consumer does."""

    def move_first_rows(transaction: Any) -> None:
        for key, value in list(transaction.get_range_startswith(prefix, limit=row_count)):
            del transaction[key]
            transaction[prefix + b"%020d" % time.time_ns()] = value

    run_transaction(tenant, move_first_rows)


def fill_disk(cluster: Cluster, tenant: Any) -> None:
    directory = cluster.get_data_directory(1)
    with open(directory / "other_program", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - (95 << 20))
    wait_until(lambda: get_error_code(lambda: tenant.set(b"probe", b"")) == DISK_FULL, "disk_full")


def run_on_full_team(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0], "stateless,log")
    cluster.start_nodes([1], "storage")
    cluster.create_database()
    cluster.run_command("tenant", "create", "noisy", "quiet")
    database = cluster.open_database(20)
    noisy, quiet = database.open_tenant(b"noisy"), database.open_tenant(b"quiet")
    prefixes = [b"queue%02d/" % index for index in range(NOISY_THREAD_COUNT)]
    for prefix in prefixes:
        keys = (prefix + b"%020d" % index for index in range(BATCH_ITEM_COUNT))
        write_random_rows(noisy, keys, 100_000)
    write_random_rows(quiet, (b"queue/%020d" % index for index in range(10)), 100)
    write_random_rows(quiet, (b"session/%d" % index for index in range(1000)), 100)
    cluster.run_command("feed", "create", "quiet", "sessions", "--prefix", "session/")
    fill_disk(cluster, quiet)

    def run_noisy_consumer(prefix: bytes) -> None:
        while True:
            get_error_code(lambda: move_rows(noisy, prefix, BATCH_ITEM_COUNT))

    for prefix in [] if IS_CONTROL else prefixes:
        threading.Thread(target=run_noisy_consumer, args=(prefix,), daemon=True).start()
    time.sleep(5)
    deadline = time.monotonic() + LOAD_SECONDS
    latencies, feed_codes, read_latencies = [], [], []

    def run_quiet_consumer() -> None:
        while (start_time := time.monotonic()) < deadline:
            get_error_code(lambda: move_rows(quiet, b"queue/", 1))
            latencies.append(time.monotonic() - start_time)

    consumer = threading.Thread(target=run_quiet_consumer)
    consumer.start()
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        head = quiet[b"\xff\xff/changes_head/sessions"]
        del quiet[b"session/%d" % len(feed_codes)]
        begin = CHANGES + head + b"\x00"
        feed_codes.append(get_error_code(lambda: quiet.get_range(begin, CHANGES + b"\xff")))
        read_latencies.append(time.monotonic() - start_time)
        time.sleep(0.2)
    consumer.join()
    trimmed_count = feed_codes.count(FEED_POSITION_TRIMMED)
    return Outcome(
        trimmed_count == 0 and max(latencies) < 3,
        f"in {LOAD_SECONDS} s, `quiet` made {len(latencies)} moves, the slowest in "
        f"{max(latencies):.1f} s; its feed omitted {trimmed_count} of {len(feed_codes)} clears, "
        f"the slowest of which took {max(read_latencies):.1f} s; the disk has "
        f"{shutil.disk_usage(cluster.get_data_directory(1)).free >> 20} MiB free",
    )


def run_on_small_disk(cluster: Cluster) -> Outcome:
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise OSError("cannot create a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with mount_small_disks(cluster, [1], 1000):
        return run_on_full_team(cluster)


run_scenario(run_on_small_disk, 1, memory_mib=256)
