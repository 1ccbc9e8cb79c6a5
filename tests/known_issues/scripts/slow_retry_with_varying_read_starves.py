"""A retry loop without on_error starves on a hot key if its first read differs in each attempt.

Trigger: one thread reads a random key and the hot key, works for 100 ms, and retries at once in a
new transaction. Four threads of the process increment the hot key with on_error. CONTROL=1 makes
the first read constant.
"""

import random
import threading
import time
from typing import Any

from harness import Cluster, Outcome, get_error_code, run_scenario, run_transaction
from support_services_common import IS_CONTROL

TIMEOUT_SECONDS = 25


def increment_key(transaction: Any, work_seconds: float = 0) -> None:
    value = bytes(transaction[b"hot"])
    time.sleep(work_seconds)
    transaction[b"hot"] = b"%d" % (int(value) + 1)


def run(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    database = cluster.open_database()
    database[b"hot"] = b"0"

    def run_fast_writer() -> None:
        while True:
            run_transaction(database, increment_key)

    def run_slow_attempt() -> None:
        transaction = database.create_transaction()
        transaction.get(b"a%d" % (0 if IS_CONTROL else random.randrange(10**6))).wait()
        increment_key(transaction, 0.1)
        transaction.commit().wait()

    for _ in range(4):
        threading.Thread(target=run_fast_writer, daemon=True).start()
    time.sleep(1)
    attempt_counts = []
    for _ in range(3):
        start_time, attempt_count = time.monotonic(), 1
        while get_error_code(run_slow_attempt):
            attempt_count += 1
            if time.monotonic() - start_time > TIMEOUT_SECONDS:
                return Outcome(
                    False, f"no commit in {attempt_count} attempts, after {attempt_counts}"
                )
        attempt_counts.append(attempt_count)
    return Outcome(True, f"attempt counts: {attempt_counts}")


run_scenario(run, memory_mib=512)
