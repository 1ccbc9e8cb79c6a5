"""A team never replaces a failed member, although the spare's empty disk is nine times as large
as the copy.

Trigger: four storage nodes have equal disks of 1,500 MiB. The keys share a long prefix, as the
keys of an index do, so a copy takes about a ninth of its disk. One member's data directory is
wiped, and the node restarts. Neither it nor the idle spare ever joins the team. CONTROL=1
stores the same number of bytes on disk in rows without a shared prefix.
"""

import os
import time

from harness import Cluster, Outcome, poll_until, run_scenario, wait_until
from support_engine_rows import RowSet, count_file_bytes
from support_moves import get_member_indexes, list_teams

IS_CONTROL = os.environ.get("CONTROL") == "1"
STORAGE_NODES = (3, 4, 5, 6)
MIB = 2**20
DISK_BYTES = 1500 * MIB
ROWS = RowSet(16_000, 10_000) if IS_CONTROL else RowSet(1_100_000, 50, key_prefix=b"index/" * 160)
REPAIR_TIMEOUT_SECONDS = 90


def reproduce_defect(cluster: Cluster) -> Outcome:
    environment = {
        "LD_PRELOAD": cluster.build_shim("small_disk_shim"),
        "DISK_BYTES": str(DISK_BYTES),
    }

    def start_storage_nodes(indexes: tuple[int, ...]) -> None:
        for index in indexes:
            cluster.start_nodes([index], "storage", zone_count=100, environment=environment)

    cluster.start_nodes(range(3), "stateless,log", zone_count=100)
    cluster.memory_mib = 256
    start_storage_nodes(STORAGE_NODES)
    cluster.create_database()
    database = cluster.open_database()
    ROWS.write_rows(database)
    time.sleep(12)  # The rows leave the read window.
    wait_until(cluster.is_fully_replicated, "full replication")

    (team,) = list_teams(cluster)
    failed_index = get_member_indexes(team)[0]
    copy_bytes = count_file_bytes(cluster.get_data_directory(failed_index) / "storage")
    cluster.wipe_nodes([failed_index])
    start_storage_nodes((failed_index,))
    poll_until(lambda: not cluster.is_fully_replicated(), 5)
    has_healed = poll_until(cluster.is_fully_replicated, REPAIR_TIMEOUT_SECONDS)
    if os.environ.get("SHOULD_PRINT_STATUS"):
        os.write(2, cluster.run_command("status").encode() + b"\n")
    stored_bytes = max(
        node.get("storage", {}).get("stored_bytes", 0) for node in cluster.get_status()["nodes"]
    )
    return Outcome(
        has_healed,
        f"a copy has {copy_bytes // MIB} MiB of files (stored_bytes {stored_bytes // MIB} MiB), "
        "and two spares have empty "
        f"disks of {DISK_BYTES // MIB} MiB; fully replicated within {REPAIR_TIMEOUT_SECONDS} s: "
        f"{has_healed}; "
        f"{cluster.count_log_matches('storage_checkpoint_started')} checkpoints were started",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=1024)
