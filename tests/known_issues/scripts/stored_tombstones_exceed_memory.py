"""A node that opens more range tombstones than its budget must stay within --memory.

Version 0.2.0 wrote them without a budget. Here a run with a large --memory writes them.
With CONTROL=1, the documents are saved without range clears.
"""

import os
import time

from harness import Cluster, Outcome, fdb, run_scenario, run_transaction
from support_engine import IS_CONTROL, STORAGE_NODE, create_single_storage_database, read_memory_mib

MEMORY_MIB = 256


def save_documents(transaction: fdb.Transaction) -> None:
    for _ in range(100):
        prefix = b"document/" + os.urandom(500) + b"/"
        if not IS_CONTROL:
            transaction.clear_range_startswith(prefix)
        transaction[prefix + b"title"] = os.urandom(50)


def restart_storage_node(cluster: Cluster) -> None:
    cluster.kill_nodes([STORAGE_NODE])
    cluster.start_nodes([STORAGE_NODE], "storage")


def reproduce_defect(cluster: Cluster) -> Outcome:
    database = create_single_storage_database(cluster)
    database[b"document/"] = database[b"document0"] = b""
    time.sleep(8)
    restart_storage_node(cluster)  # A clear of a cached range needs no tombstone.
    for _ in range(3000):
        run_transaction(database, save_documents)
    time.sleep(10)
    cluster.memory_mib = MEMORY_MIB
    restart_storage_node(cluster)
    database[b"key"] = database[b"document/"]
    time.sleep(10)
    resident_mib = read_memory_mib(cluster, "VmRSS")
    peak_mib = read_memory_mib(cluster, "VmHWM")
    return Outcome(peak_mib <= MEMORY_MIB, f"{peak_mib=}, {resident_mib=}, {MEMORY_MIB=}")


if __name__ == "__main__":
    run_scenario(reproduce_defect, replica_count=1, memory_mib=16384)
