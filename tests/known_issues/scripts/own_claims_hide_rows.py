"""With `skip_claimed`, a sole consumer's reads omit rows that no other attempt has claimed.

Trigger: one client, one transaction, no fault. (a) It pops items one at a time, with 0.3 s of
work for each. After 2 s, the queue reads as empty. (b) It clears a part of the range, and then
iterates over the range. The iteration ends at that part. (c) It reads the last row in reverse,
and then iterates forward. The iteration omits the middle. CONTROL=1 omits the work of (a), the
clear of (b) and the reverse read of (c).
"""

import time
from typing import Any

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_services_common import IS_CONTROL, SKIP_CLAIMED_KEY

ROW_COUNT = 1000
POP_COUNT = 12


def create_claiming_transaction(database: Any, prefix: bytes) -> Any:
    keys = [prefix + b"%04d" % index for index in range(ROW_COUNT)]
    run_transaction(
        database, lambda transaction: [transaction.set(key, bytes(100)) for key in keys]
    )
    transaction = database.create_transaction()
    transaction[SKIP_CLAIMED_KEY] = b"1"
    return transaction


def count_popped_rows(database: Any) -> tuple[int, int]:
    transaction = create_claiming_transaction(database, b"a/")
    row_count = 0
    for _ in range(POP_COUNT):
        for key, _ in transaction.snapshot.get_range_startswith(b"a/", limit=1):
            del transaction[key]
            row_count += 1
        time.sleep(0 if IS_CONTROL else 0.3)
    transaction.commit().wait()
    return row_count, POP_COUNT


def count_rows_after_clear(database: Any) -> tuple[int, int]:
    transaction = create_claiming_transaction(database, b"b/")
    if not IS_CONTROL:
        transaction.clear_range(b"b/0050", b"b/0300")
    rows = list(transaction.snapshot.get_range_startswith(b"b/"))
    transaction.commit().wait()
    return len(rows), ROW_COUNT if IS_CONTROL else ROW_COUNT - 250


def count_rows_after_reverse_read(database: Any) -> tuple[int, int]:
    transaction = create_claiming_transaction(database, b"c/")
    if not IS_CONTROL:
        list(transaction.snapshot.get_range_startswith(b"c/", limit=1, reverse=True))
    rows = list(transaction.snapshot.get_range_startswith(b"c/"))
    transaction.commit().wait()
    return len(rows), ROW_COUNT


def run_sole_consumer(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    database = cluster.open_database(30)
    cases = (count_popped_rows, count_rows_after_clear, count_rows_after_reverse_read)
    counts = {case.__name__: case(database) for case in cases}
    return Outcome(
        all(actual == expected for actual, expected in counts.values()),
        "; ".join(f"{name}: {actual} of {expected}" for name, (actual, expected) in counts.items()),
    )


run_scenario(run_sole_consumer, replica_count=1, memory_mib=512)
