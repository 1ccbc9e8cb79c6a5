"""A storage node with the minimum --memory must stay within it under commits of many clears.

Each commit is close to both limits of a transaction: 400,000 mutations and 10,000,000 bytes.
"""

import os

from harness import Cluster, Outcome, fdb, run_scenario, run_transaction
from support_engine import create_single_storage_database, read_memory_mib

MEMORY_MIB = 256
CLEAR_COUNT = 399_000


def write_rows(transaction: fdb.Transaction) -> None:
    for _ in range(500):
        transaction[b"k" + os.urandom(12)] = os.urandom(750)


def clear_ranges(transaction: fdb.Transaction) -> None:
    for _ in range(CLEAR_COUNT):
        key = b"k" + os.urandom(9)
        transaction.options.set_next_write_no_write_conflict_range()
        transaction.clear_range(key, key + b"z")


def reproduce_defect(cluster: Cluster) -> Outcome:
    database = create_single_storage_database(cluster)
    for _ in range(3 * MEMORY_MIB):
        run_transaction(database, write_rows)
    for _ in range(3):
        run_transaction(database, clear_ranges)
    run_transaction(database, lambda transaction: transaction[b"key"].wait())
    peak_mib = read_memory_mib(cluster, "VmHWM")
    return Outcome(peak_mib <= MEMORY_MIB, f"peak resident size {peak_mib} of {MEMORY_MIB} MiB")


if __name__ == "__main__":
    run_scenario(reproduce_defect, replica_count=1, memory_mib=MEMORY_MIB)
