"""An interrupted rebuild resumes if the same source is back within 30 s.

The receiver and its source restart during a rebuild, and the source is back 4 s after the receiver.
Expected: the receiver reuses its complete files. CONTROL=1 starts the source first.
"""

import os
import re
import time

from harness import Cluster, Outcome, run_scenario, wait_until
from support_moves import VALUE_BYTES, ZONE_COUNT, write_rows

ROW_COUNT = 20_000
DATA_BYTES = ROW_COUNT * VALUE_BYTES
RECEIVER_NODE = 5
SOURCE_CANDIDATES = (6, 7)
RESTART_DELAY_SECONDS = 4
IS_CONTROL = os.environ.get("CONTROL") == "1"


def read_log(cluster: Cluster, index: int) -> str:
    return (cluster.directory / f"node-{index}.log").read_text()


def reproduce_defect(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(5), "stateless,log", zone_count=ZONE_COUNT)
    cluster.start_nodes([RECEIVER_NODE, *SOURCE_CANDIDATES], "storage", zone_count=ZONE_COUNT)
    cluster.create_database()
    write_rows(cluster.open_database(), ROW_COUNT)
    time.sleep(30)  # Flushes and compactions end, so that the source's tables stay the same.

    cluster.wipe_nodes([RECEIVER_NODE])
    cluster.start_nodes([RECEIVER_NODE], "storage", zone_count=ZONE_COUNT)
    deadline = time.monotonic() + 60
    while cluster.count_table_bytes(RECEIVER_NODE) < DATA_BYTES // 2:
        if time.monotonic() > deadline:
            raise TimeoutError("the receiver has less than half of the tables after 60 s")
        time.sleep(0.002)
    cluster.kill_nodes([RECEIVER_NODE])
    if "storage_checkpoint_received" in read_log(cluster, RECEIVER_NODE):
        raise RuntimeError("the transfer ended before its interruption")
    held_bytes = cluster.count_table_bytes(RECEIVER_NODE)
    (source_node,) = (
        index
        for index in SOURCE_CANDIDATES
        if "storage_checkpoint_started" in read_log(cluster, index)
    )
    cluster.kill_nodes([source_node])
    for index in (source_node, RECEIVER_NODE) if IS_CONTROL else (RECEIVER_NODE, source_node):
        cluster.start_nodes([index], "storage", zone_count=ZONE_COUNT)
        time.sleep(RESTART_DELAY_SECONDS)
    wait_until(cluster.is_fully_replicated, "full replication")

    received_bytes = int(re.findall(r"(\d+) bytes from", read_log(cluster, RECEIVER_NODE))[-1])
    return Outcome(
        received_bytes < DATA_BYTES - held_bytes // 2,
        f"the receiver held {held_bytes // 10**6} of {DATA_BYTES // 10**6} MB, "
        f"and received {received_bytes // 10**6} MB after the restarts",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=256)
