"""A claiming read waits although a concurrent read has requested the read version, and fails
with 1007.

Trigger: no fault. `claim_wait_ms` is 10000, as in docs/queues.md. (a) A consumer issues
claiming reads of a queue with one item and of an empty queue, and then waits for both, as
docs/client.md advises. It holds the item for 10 s, and fails with 1007. (b) A consumer issues
`tr[b"paused"]`, which is a lazy future in Python, before its claiming read of an empty queue.
It fails with 1007 after 10 s. Each retry does the same, unless its read version arrives before
the application's next call. CONTROL=1 waits for the other read before it issues the read of the
empty queue.
"""

import collections
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, Outcome, get_error_code, run_scenario
from support_services_common import CLAIM_WAIT_KEY, IS_CONTROL, SKIP_CLAIMED_KEY, start_database

TRIAL_COUNT = 10


def enable_claims(transaction: Any) -> None:
    transaction[SKIP_CLAIMED_KEY] = b"1"
    transaction[CLAIM_WAIT_KEY] = b"10000"


def pop_from_two_queues(transaction: Any, prefix: bytes) -> None:
    enable_claims(transaction)
    low_rows = transaction.snapshot.get_range_startswith(prefix + b"low/", limit=1)
    if IS_CONTROL:
        low_rows = list(low_rows)
    high_rows = transaction.snapshot.get_range_startswith(prefix + b"high/", limit=1)
    for key, _ in [*high_rows, *low_rows][:1]:
        del transaction[key]


def pop_unless_paused(transaction: Any, prefix: bytes) -> None:
    enable_claims(transaction)
    paused = transaction[prefix + b"paused"]
    if IS_CONTROL:
        paused.wait()
    for key, _ in transaction.snapshot.get_range_startswith(prefix + b"jobs/", limit=1):
        if not paused.present():
            del transaction[key]


def run_attempt(database: Any, body: Callable[[Any, bytes], None], prefix: bytes) -> None:
    transaction = database.create_transaction()
    body(transaction, prefix)
    transaction.commit().wait()


def run_consumers(cluster: Cluster) -> Outcome:
    start_database(cluster)
    database = cluster.open_database(60)
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    attempts = []
    with ThreadPoolExecutor(2 * TRIAL_COUNT) as executor:
        for trial in range(TRIAL_COUNT):
            prefix = b"%d/" % trial
            database[prefix + b"low/1"] = b"item"
            for body in (pop_from_two_queues, pop_unless_paused):
                attempts.append(
                    (body.__name__, executor.submit(run_attempt, database, body, prefix))
                )
                time.sleep(0.1)
    counts = collections.Counter((name, get_error_code(future.result)) for name, future in attempts)
    return Outcome(
        all(code == 0 for _, code in counts), f"attempts by function and error code: {dict(counts)}"
    )


run_scenario(run_consumers, memory_mib=512)
