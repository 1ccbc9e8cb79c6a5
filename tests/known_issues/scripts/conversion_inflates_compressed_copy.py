"""The conversion of a compressed RocksDB copy fills the disk, never ends, and makes commits
fail with disk_full.

Trigger: RocksDB stores 5.5 GB of rows that compress to a quarter, in random order. At the
upgrade, the disk has 2.6 times the free space that docs/operations.md requires ("twice
`--memory` above the reserve"). CONTROL=1 postpones the conversion with `--storage-engine
rocksdb`.
"""

import os
import random
import time

import fdb
from harness import Cluster, Outcome, run_scenario, wait_until
from support_engine_rows import RowSet, count_file_bytes, find_last_event

IS_CONTROL = os.environ.get("CONTROL") == "1"
STORAGE_NODE = 1
MIB = 2**20
MEMORY_MIB = 256
ROWS = RowSet(110_000, 12_000, 38_000, key_prefix=b"old")  # 5.5 GB, which compress to a quarter
NEW_ROWS = RowSet(4_000, 50_000, key_prefix=b"new")  # 200 MB
FREE_BYTES = 1750 * MIB


def start_nodes(cluster: Cluster, environment: dict[str, str]) -> None:
    cluster.memory_mib = 1024
    cluster.start_nodes([0], "stateless,log")
    start_storage_node(cluster, environment)


def start_storage_node(cluster: Cluster, environment: dict[str, str]) -> None:
    cluster.memory_mib = MEMORY_MIB
    cluster.start_nodes([STORAGE_NODE], "storage", environment=environment)


def reproduce_defect(cluster: Cluster) -> Outcome:
    start_nodes(cluster, {"CIRRUSKV_STORAGE_ENGINE": "rocksdb"})
    cluster.create_database()
    database = cluster.open_database()
    batches = ROWS.list_batches()
    random.Random(1).shuffle(batches)
    for indexes in batches:
        ROWS.write_batch(database, indexes)
    time.sleep(25)  # The rows leave the read window, and compaction ends.
    cluster.kill_nodes([0, STORAGE_NODE])

    directory = cluster.get_data_directory(STORAGE_NODE)
    old_bytes = count_file_bytes(directory)
    disk_bytes = old_bytes + FREE_BYTES
    environment = {
        "LD_PRELOAD": cluster.build_shim("small_disk_shim"),
        "DISK_BYTES": str(disk_bytes),
    }
    if IS_CONTROL:
        environment["CIRRUSKV_STORAGE_ENGINE"] = "rocksdb"
    start_nodes(cluster, environment)
    wait_until(cluster.is_fully_replicated, "full replication after the upgrade")

    # GrowthLimit pauses for 2 minutes after each 25% of growth. A restart ends that pause.
    deadline = time.monotonic() + (5 if IS_CONTROL else 90)
    while time.monotonic() < deadline and not cluster.count_log_matches('"storage_converted"'):
        time.sleep(4)
        cause = find_last_event(cluster, STORAGE_NODE, "storage_conversion_deferred")
        if "of free disk space" in cause:
            time.sleep(10)
            if count_file_bytes(directory) > disk_bytes - disk_bytes // 10 - 2 * MEMORY_MIB * MIB:
                break
        elif "has yet to free" in cause and not os.environ.get("SHOULD_WAIT"):
            cluster.kill_nodes([STORAGE_NODE])
            start_storage_node(cluster, environment)
            time.sleep(4)
    is_converted = cluster.count_log_matches('"storage_converted"') > 0
    new_bytes = count_file_bytes(directory)

    written_count, error_code = 0, 0
    try:
        for indexes in NEW_ROWS.list_batches():
            NEW_ROWS.write_batch(database, indexes)
            written_count += len(indexes)
            time.sleep(0.15)
    except fdb.FDBError as error:
        error_code = error.code
    return Outcome(
        (is_converted or IS_CONTROL) and error_code == 0,
        f"with {(FREE_BYTES - disk_bytes // 10) // MIB} MiB free above the reserve and --memory "
        f"{MEMORY_MIB}MiB, "
        f"the directory went from {old_bytes // MIB} to {new_bytes // MIB} MiB; "
        f"converted={is_converted}; last deferral: "
        f"{find_last_event(cluster, STORAGE_NODE, 'storage_conversion_deferred')}; "
        f"{written_count} of {NEW_ROWS.row_count} new rows committed, error {error_code}",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, replica_count=1)
