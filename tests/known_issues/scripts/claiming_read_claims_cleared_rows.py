"""A claiming read claims, one request at a time, every row that its own attempt has cleared.

Trigger: an attempt reads a key, clears the first $ROW_COUNT rows of a queue with one range clear,
and reads the queue with skip_claimed and limit 1. CONTROL=1 begins the read after the cleared rows.
"""

import os
import time
from typing import Any

from harness import Cluster, Outcome, get_error_code, run_scenario, run_transaction
from support_services_common import IS_CONTROL

ROW_COUNT = int(os.environ.get("ROW_COUNT", 20_000))
TIMEOUT_SECONDS = 20


def run(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    database = cluster.open_database(TIMEOUT_SECONDS)
    keys = [b"q%06d" % row for row in range(ROW_COUNT + 10)]
    run_transaction(database, lambda transaction: [transaction.set(key, b"v") for key in keys])

    def take_item(transaction: Any) -> None:
        transaction.get(b"cutoff").wait()
        transaction.clear_range(b"q", keys[ROW_COUNT])
        transaction[b"\xff\xff/transaction/skip_claimed"] = b"1"
        begin = keys[ROW_COUNT] if IS_CONTROL else b"q"
        # Mode 0 is `exact`, which has no byte limit.
        (row,) = transaction.snapshot.get_range(begin, b"r", limit=1, streaming_mode=0)
        transaction.clear(row.key)

    start_time = time.monotonic()
    error_code = get_error_code(lambda: run_transaction(database, take_item))
    elapsed_seconds = time.monotonic() - start_time
    return Outcome(
        error_code == 0 and elapsed_seconds < 2,
        f"{ROW_COUNT} cleared rows: error code {error_code} after {elapsed_seconds:.2f} s",
    )


run_scenario(run, memory_mib=512)
