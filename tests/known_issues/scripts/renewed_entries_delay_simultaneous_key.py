"""A million renewed keys delay the expiry of the keys that are due at their former deadline.

Trigger: as in renewed_entries_delay_expiry, but the due keys are among the others: one key of each
transaction is not renewed. CONTROL=1 gives the others a day at their first set.
"""

import time

from harness import Cluster, Outcome, run_scenario
from renewed_entries_delay_expiry import (
    BATCH_KEY_COUNT,
    DAY_SECONDS,
    DUE_SECONDS,
    KEY_COUNT,
    MAX_DELAY_SECONDS,
    measure_delay,
    set_keys,
    set_sessions,
)
from support_services_common import IS_CONTROL, start_database


def run(cluster: Cluster) -> Outcome:
    start_database(cluster)
    database = cluster.open_database()
    deadline = time.monotonic() + DUE_SECONDS
    due_keys = []
    for first in range(0, KEY_COUNT, BATCH_KEY_COUNT):
        due_keys.append(b"t/%08d" % first)
        indexes = range(0) if IS_CONTROL else range(first, first + BATCH_KEY_COUNT)
        set_keys(database, [*(b"s/%08d" % index for index in indexes), due_keys[-1]], deadline)
    set_sessions(database, deadline + DAY_SECONDS)
    if time.monotonic() > deadline:
        raise TimeoutError(f"the sets took over {DUE_SECONDS} s")
    delay = max(measure_delay(database, key, deadline) for key in due_keys)
    return Outcome(
        delay <= MAX_DELAY_SECONDS,
        f"among {KEY_COUNT} renewed keys, the {len(due_keys)} due keys were gone after {delay} s",
    )


run_scenario(run, memory_mib=1024)
