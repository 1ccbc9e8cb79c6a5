"""One failed read of an index block must not make a split point request scan its whole range."""

import re
import time
from pathlib import Path

from harness import Cluster, Outcome, get_error_code, run_scenario, wait_until
from support_engine import IS_CONTROL, STORAGE_NODE, create_single_storage_database
from support_moves import VALUE_BYTES, make_key, write_rows

ROW_COUNT = 50_000
RANGE_BYTES = ROW_COUNT * VALUE_BYTES


def count_read_bytes(cluster: Cluster) -> int:
    text = Path(f"/proc/{cluster.nodes[STORAGE_NODE].pid}/io").read_text()
    return int(re.findall(r"rchar: (\d+)", text)[0])


def is_node_idle(cluster: Cluster) -> bool:
    first_bytes = count_read_bytes(cluster)
    time.sleep(5)
    return count_read_bytes(cluster) - first_bytes < 1_000_000


def reproduce_defect(cluster: Cluster) -> Outcome:
    database = create_single_storage_database(cluster)
    write_rows(database, ROW_COUNT)
    time.sleep(25)
    trigger_path = cluster.directory / "read-error"
    environment = {
        "LD_PRELOAD": cluster.build_shim("single_read_error"),
        "READ_ERROR_FILE": str(trigger_path),
    }
    cluster.kill_nodes([STORAGE_NODE])
    cluster.start_nodes([STORAGE_NODE], "storage", environment=environment)
    wait_until(lambda: is_node_idle(cluster), "an idle storage node")

    first_bytes = count_read_bytes(cluster)
    if not IS_CONTROL:
        trigger_path.touch()
    for margin in range(100, 5000, 100):  # Some of these bounds are in uncached index blocks.
        transaction = database.create_transaction()
        bounds = make_key(margin), make_key(ROW_COUNT - margin)
        error_code = get_error_code(transaction.get_range_split_points(*bounds, RANGE_BYTES).wait)
    time.sleep(3)
    if trigger_path.exists():
        raise RuntimeError("the request read nothing from the disk")
    read_bytes = count_read_bytes(cluster) - first_bytes
    return Outcome(
        read_bytes < RANGE_BYTES // 4,
        f"the node reads {read_bytes // 10**6} MB for split points of {RANGE_BYTES // 10**6} MB; "
        f"error code {error_code}; {cluster.count_log_matches('storage_damaged')} damage reports",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, replica_count=1, memory_mib=512)
