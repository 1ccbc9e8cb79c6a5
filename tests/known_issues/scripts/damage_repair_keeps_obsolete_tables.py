"""A team with one damaged block on each member never heals, although its disks are under a
third full.

Trigger: each of the three members has one flipped bit, each in another row. Each disk has more
free space than twice the member's `storage` directory, which is what docs/disaster-recovery.md
asks for; docs/design/full-disks.md asks only for "space for both copies". CONTROL=1 gives the
disks 20 times that size.
"""

import os
import time

from harness import Cluster, Outcome, poll_until, run_scenario
from support_engine_rows import RowSet, count_file_bytes, find_last_event, flip_bit_in_tables

IS_CONTROL = os.environ.get("CONTROL") == "1"
STORAGE_NODES = (3, 4, 5)
# The shared key prefix only saves disk space: the engine's thresholds count whole keys.
ROWS = RowSet(
    int(os.environ.get("ROW_COUNT", 400_000)),
    int(os.environ.get("VALUE_BYTES", 600)),
    key_prefix=b"k" * int(os.environ.get("KEY_PREFIX_BYTES", 3400)),
)
DISK_SIZE_FACTOR = 20 if IS_CONTROL else float(os.environ.get("DISK_SIZE_FACTOR", 3.3))
REPAIR_TIMEOUT_SECONDS = 90


def reproduce_defect(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3), "stateless,log")
    cluster.memory_mib = 256
    cluster.start_nodes(STORAGE_NODES, "storage")
    cluster.create_database()
    database = cluster.open_database(timeout_seconds=20)
    ROWS.write_rows(database)
    time.sleep(15)  # The rows leave the read window, and compaction ends.
    cluster.kill_nodes(STORAGE_NODES)

    shim = cluster.build_shim("small_disk_shim")
    copy_bytes, disk_bytes = {}, {}
    for position, index in enumerate(STORAGE_NODES):
        needle = ROWS.make_value(ROWS.row_count * (position + 1) // 4)[:32]
        assert flip_bit_in_tables(cluster, index, needle) > 0
        directory = cluster.get_data_directory(index)
        copy_bytes[index] = count_file_bytes(directory / "storage")
        other_bytes = count_file_bytes(directory) - copy_bytes[index]
        disk_bytes[index] = int(DISK_SIZE_FACTOR * copy_bytes[index]) + other_bytes
        environment = {"LD_PRELOAD": shim, "DISK_BYTES": str(disk_bytes[index])}
        cluster.start_nodes([index], "storage", environment=environment)
    time.sleep(3)
    cluster.try_command("verify", "--timeout", 5)  # Like the daily scan, it reveals the damage.

    peak_factor = 0.0

    def is_repaired() -> bool:
        nonlocal peak_factor
        for index in STORAGE_NODES:
            byte_count = count_file_bytes(cluster.get_data_directory(index) / "storage")
            peak_factor = max(peak_factor, byte_count / copy_bytes[index] - 1)
        return cluster.count_log_matches('"storage_damaged"') >= 3 and cluster.is_fully_replicated()

    has_healed = poll_until(is_repaired, REPAIR_TIMEOUT_SECONDS)
    intact_count = ROWS.count_intact_rows(database)
    return Outcome(
        has_healed and intact_count == ROWS.row_count,
        f"copies of {copy_bytes[3] >> 20} MiB with {DISK_SIZE_FACTOR - 1:.1f} times that free: "
        f"healed={has_healed}, {intact_count} of {ROWS.row_count} rows readable; the new engine "
        "grew to "
        f"{peak_factor:.2f} times the copy; {cluster.count_log_matches('disk_full')} disk_full "
        "events; "
        f"last repair failure: {find_last_event(cluster, 3, 'storage_repair_failed')}",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=1024)
