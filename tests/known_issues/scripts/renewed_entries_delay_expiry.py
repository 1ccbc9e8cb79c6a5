"""Keys that are no longer due delay the expiry of the few that are.

Trigger: a tenant sets KEY_COUNT keys whose deadlines fall within a second, and later renews all of
them for a day. A few other keys are due just after the former deadline. No other key is ever due,
so they must be gone within 2 s. CONTROL=1 gives the keys the day at their first set.
"""

import os
import time
from typing import Any

import fdb.impl
from harness import Cluster, Outcome, run_scenario, run_transaction
from support_services_common import IS_CONTROL, TIME_TO_LIVE_KEY, list_absent_keys, start_database

KEY_COUNT = int(os.environ.get("KEY_COUNT", 1_000_000))
BATCH_KEY_COUNT = 5000
DUE_SECONDS = int(os.environ.get("DUE_SECONDS", 60))
DAY_SECONDS = 86_400
MAX_DELAY_SECONDS = 2


def set_keys(database: Any, keys: list[bytes], deadline: float) -> None:
    def set_batch(transaction: Any) -> None:
        transaction.options.set_read_your_writes_disable()
        transaction[TIME_TO_LIVE_KEY] = b"%d" % max(1, 1000 * (deadline - time.monotonic()))
        for key in keys:
            fdb.impl._capi.fdb_transaction_set(transaction.tpointer, key, len(key), b"user", 4)

    run_transaction(database, set_batch)


def set_sessions(database: Any, deadline: float) -> None:
    for first in range(0, KEY_COUNT, BATCH_KEY_COUNT):
        keys = [b"s/%08d" % index for index in range(first, first + BATCH_KEY_COUNT)]
        set_keys(database, keys, deadline)


def measure_delay(database: Any, key: bytes, deadline: float) -> float:
    time.sleep(max(0, deadline - time.monotonic()))
    while not run_transaction(database, lambda attempt: list_absent_keys(attempt, [key])):
        time.sleep(0.05)
    return round(time.monotonic() - deadline, 1)


def run(cluster: Cluster) -> Outcome:
    start_database(cluster)
    database = cluster.open_database()
    deadline = time.monotonic() + DUE_SECONDS
    set_keys(database, [b"lease/before"], deadline - 4)
    set_keys(database, [b"lease/after"], deadline + 1)
    set_sessions(database, deadline + (DAY_SECONDS if IS_CONTROL else 0))
    set_sessions(database, deadline + DAY_SECONDS)
    if time.monotonic() > deadline - 5:
        raise TimeoutError(f"the sets took over {DUE_SECONDS - 5} s")
    earlier_delay = measure_delay(database, b"lease/before", deadline - 4)
    delay = measure_delay(database, b"lease/after", deadline + 1)
    return Outcome(
        delay <= MAX_DELAY_SECONDS,
        f"with {KEY_COUNT} renewed keys, the only due key was gone after {delay} s; "
        f"one that was due 5 s earlier, after {earlier_delay} s",
    )


if __name__ == "__main__":
    run_scenario(run, memory_mib=1024)
