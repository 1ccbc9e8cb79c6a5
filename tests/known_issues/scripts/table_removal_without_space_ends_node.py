"""A storage node exits if the removal of an obsolete table fails with ENOSPC.

Trigger: after a large clear, one unlink() fails with ENOSPC, as it can on a full copy-on-write
file system. CONTROL=1 omits the error.
"""

import time

from harness import Cluster, Outcome, poll_until, run_scenario
from support_engine import IS_CONTROL, STORAGE_NODE
from support_engine_rows import RowSet, count_file_bytes, find_last_event

ROWS = RowSet(2_000, 50_000)
MIB = 2**20


def reproduce_defect(cluster: Cluster) -> Outcome:
    trigger_path = cluster.directory / "trigger"
    environment = {
        "LD_PRELOAD": cluster.build_shim("fail_one_table_removal"),
        "TRIGGER_PATH": str(trigger_path),
    }
    cluster.start_nodes([0], "stateless,log")
    cluster.memory_mib = 256
    cluster.start_nodes([STORAGE_NODE], "storage", environment=environment)
    cluster.create_database()
    database = cluster.open_database()
    ROWS.write_rows(database)
    time.sleep(10)  # The rows reach the engine, and compaction ends.
    if not IS_CONTROL:
        trigger_path.touch()
    database.clear_range(b"", b"\xff")

    node = cluster.nodes[STORAGE_NODE]
    directory = cluster.get_data_directory(STORAGE_NODE) / "storage"
    poll_until(lambda: node.poll() is not None or count_file_bytes(directory) < MIB, 60)
    return Outcome(
        node.poll() is None and not trigger_path.exists(),
        f"exit code {node.poll()}; {count_file_bytes(directory) // MIB} MiB remain; "
        f"{find_last_event(cluster, STORAGE_NODE, 'process_terminated')}",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, replica_count=1, memory_mib=1024)
