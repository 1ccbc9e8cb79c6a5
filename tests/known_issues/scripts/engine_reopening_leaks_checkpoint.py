"""A node that reopens its engine during a rebuild of a teammate keeps a whole copy of its
tables until it restarts.

Trigger: one write of the engine's manifest fails with ENOSPC (as on a full copy-on-write or
thinly provisioned disk) while the node sends a checkpoint. Afterwards the team heals, and a
client clears all rows. CONTROL=1 omits the error.
"""

import os
import time

from harness import Cluster, Outcome, poll_until, run_scenario, wait_until
from support_engine_rows import RowSet, count_file_bytes

IS_CONTROL = os.environ.get("CONTROL") == "1"
STORAGE_NODES = (3, 4, 5)
RECEIVER = 5
MIB = 2**20
ROWS = RowSet(6_000, 50_000)
LATER_ROWS = RowSet(2_400, 50_000, key_prefix=b"later")  # Enough for several batches.


def reproduce_defect(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3), "stateless,log")
    cluster.memory_mib = 256
    shim = cluster.build_shim("fail_one_manifest_write")
    for index in STORAGE_NODES:
        environment = {
            "LD_PRELOAD": shim,
            "TRIGGER_PATH": str(cluster.directory / f"trigger-{index}"),
        }
        cluster.start_nodes([index], "storage", environment=environment)
    cluster.create_database()
    database = cluster.open_database()
    ROWS.write_rows(database)
    time.sleep(12)  # The team is now too old for a replay of its stream.

    def list_senders() -> list[int]:
        return [
            index
            for index in STORAGE_NODES
            if any(cluster.get_data_directory(index).glob("storage/checkpoint-*"))
        ]

    cluster.wipe_nodes([RECEIVER])
    cluster.start_nodes([RECEIVER], "storage")
    wait_until(list_senders, "a checkpoint")
    (sender,) = list_senders()
    if not IS_CONTROL:
        (cluster.directory / f"trigger-{sender}").touch()
    LATER_ROWS.write_rows(database)
    wait_until(
        lambda: IS_CONTROL or cluster.count_log_matches("storage_engine_stopped"),
        "the failed write",
    )
    wait_until(cluster.is_fully_replicated, "full replication")

    database.clear_range(b"", b"\xff")
    directory = cluster.get_data_directory(sender) / "storage"
    is_freed = poll_until(lambda: count_file_bytes(directory) < 30 * MIB, 70)
    return Outcome(
        is_freed,
        "70 s after the clear of all rows, the former sender has "
        f"{count_file_bytes(directory) // MIB} MiB "
        "in "
        f"{sorted(path.name.partition('-')[0] for path in directory.iterdir() if path.is_dir())}",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=1024)
