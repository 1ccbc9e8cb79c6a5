"""After some gets, one commit of 300,000 range clears takes a storage node up to 12% above
--memory.

Trigger: a storage node of 256 MiB has served random gets for 3 s, and then applies one such
commit. CONTROL=1 omits the gets, and stays at least 12% below the limit.
"""

import os
import random
import time

from harness import Cluster, Outcome, run_scenario
from support_engine import IS_CONTROL, STORAGE_NODE, read_memory_mib, restart_storage_node
from support_engine_rows import RowSet

MEMORY_MIB = 256
CLEAR_COUNT = int(os.environ.get("CLEAR_COUNT", 300_000))
ROWS = RowSet(12_000, 30_000)
ROUND_COUNT = 3


def reproduce_defect(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0], "stateless,log")
    cluster.memory_mib = MEMORY_MIB
    cluster.start_nodes([STORAGE_NODE], "storage")
    cluster.create_database()
    database = cluster.open_database()
    ROWS.write_rows(database)
    peaks_mib = []
    for _ in range(ROUND_COUNT):
        time.sleep(8)  # The previous changes reach the engine.
        restart_storage_node(cluster)
        transaction = database.create_transaction()
        for index in range(CLEAR_COUNT):
            transaction.clear_range(b"d%07d" % index, b"d%07dz" % index)
        deadline = time.monotonic() + 3
        while not IS_CONTROL and time.monotonic() < deadline:
            reader = database.create_transaction()
            for value in [
                reader.get(ROWS.make_key(random.randrange(ROWS.row_count))) for _ in range(300)
            ]:
                value.wait()
        transaction.commit().wait()
        time.sleep(7)
        peaks_mib.append(read_memory_mib(cluster, "VmHWM"))
    return Outcome(
        max(peaks_mib) <= MEMORY_MIB, f"peaks of {peaks_mib} MiB with --memory {MEMORY_MIB}MiB"
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, replica_count=1)
