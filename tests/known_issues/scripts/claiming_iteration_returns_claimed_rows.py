"""The second page of a claiming range read returns rows that another attempt has claimed.

Trigger: no fault. A queue has 8 items of 2 KiB. Consumer A reads it with `limit=10` and the
binding's default streaming mode, whose first page ends at 4 KiB. Before A requests its second page,
consumer B claims the other items. A then receives B's items too, and one of them conflicts.
The second case runs 8 such consumers without any coordination, and counts their conflicts.
CONTROL=1 uses the streaming mode `want_all`, so that each read has one page.
"""

import os
import threading
import time
from typing import Any

import fdb
from harness import Cluster, Outcome, get_error_code, run_scenario, run_transaction

SKIP_CLAIMED_KEY = b"\xff\xff/transaction/skip_claimed"
CLAIM_WAIT_KEY = b"\xff\xff/transaction/claim_wait_ms"
IS_CONTROL = os.environ.get("CONTROL") == "1"
STREAMING_MODE = fdb.StreamingMode.want_all if IS_CONTROL else fdb.StreamingMode.iterator


def start_claiming_read(transaction: Any, prefix: bytes, limit: int) -> Any:
    transaction[SKIP_CLAIMED_KEY] = b"1"
    transaction[CLAIM_WAIT_KEY] = b"500"
    return transaction.snapshot.get_range_startswith(
        prefix, limit=limit, streaming_mode=STREAMING_MODE
    )


def push_items(database: Any, keys: list[bytes]) -> None:
    run_transaction(database, lambda transaction: [transaction.set(k, bytes(2048)) for k in keys])


def count_shared_rows(database: Any) -> tuple[int, list[int]]:
    """Returns the number of rows that both consumers received, and their commit error codes."""
    push_items(database, [b"a/%d" % index for index in range(8)])
    first, second = database.create_transaction(), database.create_transaction()
    first_read = start_claiming_read(first, b"a/", 10)
    time.sleep(0.1)
    second_keys = {row.key for row in start_claiming_read(second, b"a/", 10)}
    first_keys = {row.key for row in first_read}
    for transaction, keys in ((first, first_keys), (second, second_keys)):
        for key in keys:
            del transaction[key]
    return len(first_keys & second_keys), [get_error_code(t.commit().wait) for t in (first, second)]


def count_deliveries(database: Any) -> tuple[int, int]:
    """Returns the number of items that attempts received, and the number of items."""
    received_keys: list[bytes] = []
    is_stopped = threading.Event()

    def pop_items(transaction: Any) -> None:
        rows = list(start_claiming_read(transaction, b"b/", 10))
        received_keys.extend(row.key for row in rows)
        time.sleep(0.02)
        for row in rows:
            del transaction[row.key]

    def consume_items() -> None:
        while not is_stopped.is_set():
            run_transaction(database, pop_items)

    consumers = [threading.Thread(target=consume_items) for _ in range(8)]
    for consumer in consumers:
        consumer.start()
    for batch in range(50):
        push_items(database, [b"b/%03d%d" % (batch, index) for index in range(10)])
        time.sleep(0.1)
    time.sleep(1)
    is_stopped.set()
    for consumer in consumers:
        consumer.join()
    return len(received_keys), len(set(received_keys))


def run_consumers(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    database = cluster.open_database(30)
    shared_count, error_codes = (0, []) if IS_CONTROL else count_shared_rows(database)
    delivery_count, item_count = count_deliveries(database)
    return Outcome(
        shared_count == 0 and delivery_count < 2 * item_count,
        f"two consumers share {shared_count} rows, commit codes {error_codes}; "
        f"8 consumers receive {item_count} items {delivery_count} times",
    )


run_scenario(run_consumers, replica_count=1, memory_mib=512)
