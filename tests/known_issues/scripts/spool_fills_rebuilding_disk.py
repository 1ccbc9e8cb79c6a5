"""The spool of a rebuild fills the new member's disk, so its team refuses writes with disk_full
and the copy is deleted, although the logs have room and the data does not grow.

Trigger: a member with a disk of 400 MiB is wiped, and copies 80 MB at 1.2 MB/s. A tenant of its
team overwrites five keys at 7 MB/s. The log disks are large. CONTROL=1 overwrites at 0.2 MB/s.
Requires root.
"""

import os
import shutil
import threading
import time
from collections import Counter
from typing import Any

from harness import Cluster, Outcome, get_error_code, run_scenario, wait_until, write_random_rows
from support_fleet import Fleet
from support_operator import IS_CONTROL
from support_repair_disks import mount_disks
from support_sizes_disks import (
    get_parameter,
    make_disk_environment,
    print_progress,
    write_megabytes,
)

MEMBER_INDEX = 8
DISK_MIB = 400
WRITTEN_BYTES_PER_SECOND = 2e5 if IS_CONTROL else 7e6


def overwrite_rows(tenant: Any) -> None:
    keys = [b"hot-%d" % row for row in range(5)]
    while True:
        end_time = time.monotonic() + 500_000 / WRITTEN_BYTES_PER_SECOND
        get_error_code(lambda: write_random_rows(tenant, keys, 100_000))
        time.sleep(max(end_time - time.monotonic(), 0))


def measure_rebuild(cluster: Cluster) -> Outcome:
    environment = make_disk_environment(cluster, "/storage/transfer/", write_rate=1.2e6)
    fleet = Fleet(cluster, stateless_count=3, log_count=3, storage_count=3)
    fleet.create_database()
    cluster.run_command("tenant", "create", "writer", "quiet")
    database = cluster.open_database(20)
    writer, quiet = database.open_tenant(b"writer"), database.open_tenant(b"quiet")
    write_megabytes(writer, 80)
    wait_until(lambda: cluster.count_table_bytes(MEMBER_INDEX) > 78e6, "78 MB of tables")
    time.sleep(15)  # The member of a new team would replay the logs instead.
    threading.Thread(target=overwrite_rows, args=(writer,), daemon=True).start()

    directory = cluster.get_data_directory(MEMBER_INDEX)
    cluster.kill_nodes([MEMBER_INDEX])
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    fleet.start_nodes([MEMBER_INDEX], environment)
    start_time = time.monotonic()
    error_counts: Counter[int] = Counter()
    min_free_bytes = DISK_MIB << 20
    is_replicated = False
    duration_seconds = get_parameter("DURATION_SECONDS", 110)
    while not is_replicated and (seconds := time.monotonic() - start_time) < duration_seconds:
        code = get_error_code(lambda: write_random_rows(quiet, [os.urandom(4).hex().encode()], 10))
        free_bytes = shutil.disk_usage(directory).free
        min_free_bytes = min(min_free_bytes, free_bytes)
        status = cluster.get_status()
        if code and "is copying" in str(status["problems"]):
            error_counts[code] += 1
        is_replicated = seconds > 20 and bool(status.get("fully_replicated"))
        print_progress(
            f"{seconds:.0f} s: error {code}, {free_bytes >> 20} MiB free, "
            f"{cluster.count_table_bytes(MEMBER_INDEX) >> 20} MiB of tables, {status['problems']}"
        )
        time.sleep(2)
    deletion_count = cluster.count_log_matches("bytes are free for the checkpoint")
    return Outcome(
        is_replicated and not error_counts,
        f"fully_replicated was {is_replicated} after {seconds:.0f} s; the member had at least "
        f"{min_free_bytes >> 20} of {DISK_MIB} MiB free, and lacked transfer space "
        f"{deletion_count} times; during the copy, a quiet tenant had the error counts "
        f"{dict(error_counts)}",
    )


def run(cluster: Cluster) -> Outcome:
    with mount_disks(cluster, {MEMBER_INDEX: DISK_MIB}):
        return measure_rebuild(cluster)


run_scenario(run, memory_mib=256)
