"""A rebuild repeats if neither its disk nor the logs hold the writes during one verification.

Trigger: a member with a disk of 400 MiB is wiped, and verifies its copy of 20 MB at 1 MB/s. A
tenant overwrites five keys at 25 MB/s, and the log disks have 300 MB. CONTROL=1 overwrites at
0.2 MB/s. Requires root.
"""

import shutil
import threading
import time
from typing import Any

from harness import (
    Cluster,
    Outcome,
    get_error_code,
    poll_until,
    run_scenario,
    wait_until,
    write_random_rows,
)
from support_fleet import Fleet
from support_operator import IS_CONTROL
from support_repair_disks import mount_disks
from support_sizes_disks import make_disk_environment, print_progress, write_megabytes

LOG_INDEXES = range(3, 6)
MEMBER_INDEX = 8
WRITTEN_BYTES_PER_SECOND = 2e5 if IS_CONTROL else 25e6
REBUILD_SECONDS = 60


def overwrite_rows(tenant: Any) -> None:
    keys = [b"hot-%d" % row for row in range(5)]
    while True:
        end_time = time.monotonic() + 500_000 / WRITTEN_BYTES_PER_SECOND
        get_error_code(lambda: write_random_rows(tenant, keys, 100_000))
        time.sleep(max(end_time - time.monotonic(), 0))


def measure_rebuild(cluster: Cluster) -> Outcome:
    environment = make_disk_environment(cluster, "/storage/", read_rate=1e6, cache_bytes=1e8)
    fleet = Fleet(cluster, stateless_count=3, log_count=3, storage_count=3)
    shim = cluster.build_shim("small_disk_shim")
    fleet.start_nodes(LOG_INDEXES, {"LD_PRELOAD": shim, "DISK_BYTES": "300000000"})
    fleet.create_database()
    database = cluster.open_database(20)
    write_megabytes(database, 20)
    wait_until(lambda: cluster.count_table_bytes(MEMBER_INDEX) > 18e6, "18 MB of tables")
    time.sleep(15)  # The member of a new team would replay the logs instead.

    cluster.kill_nodes([MEMBER_INDEX])
    for path in cluster.get_data_directory(MEMBER_INDEX).iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    fleet.start_nodes([MEMBER_INDEX], environment)
    threading.Thread(target=overwrite_rows, args=(database,), daemon=True).start()
    time.sleep(20)
    is_replicated = poll_until(cluster.is_fully_replicated, REBUILD_SECONDS - 20)
    print_progress((cluster.directory / f"node-{MEMBER_INDEX}.log").read_text())
    copy_count = cluster.count_log_matches("storage_checkpoint_received")
    return Outcome(
        copy_count == 1,
        f"expected one copy, got {copy_count}; {is_replicated=} within {REBUILD_SECONDS} s",
    )


def run_test(cluster: Cluster) -> Outcome:
    with mount_disks(cluster, {MEMBER_INDEX: 400}):
        return measure_rebuild(cluster)


run_scenario(run_test, memory_mib=256)
