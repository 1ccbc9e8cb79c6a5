"""Above the storage quota, the consumer that loses a race for a queue's item gets the permanent
error `storage_quota_exceeded` instead of the retryable `not_committed`.

Trigger: CONSUMER_COUNT consumers each read the first item of a queue, clear it, and store it under
a key of the same size, in the standard retry loop. No transaction adds a byte, and no fault is
injected. With CONTROL=1 there is one consumer.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from harness import Cluster, Outcome, get_error_code, run_scenario, run_transaction
from support_fastpath_quota import IS_CONTROL, create_tenant, exceed_storage_quota

CONSUMER_COUNT = 1 if IS_CONTROL else 4
LOAD_SECONDS = 8


def move_first_item(transaction: Any) -> None:
    (row,) = transaction.get_range_startswith(b"queue/", limit=1)
    del transaction[row.key]
    transaction[b"queue/%020d" % time.time_ns()] = row.value


def run_test(cluster: Cluster) -> Outcome:
    tenant = create_tenant(cluster)
    for index in range(50):
        tenant[b"queue/%020d" % index] = os.urandom(100)
    exceed_storage_quota(cluster, tenant)

    # The same race in a fixed order.
    loser = tenant.create_transaction()
    move_first_item(loser)
    if not IS_CONTROL:
        run_transaction(tenant, move_first_item)
    loser_code = get_error_code(lambda: loser.commit().wait())

    deadline = time.monotonic() + LOAD_SECONDS

    def run_consumer(_index: int) -> Counter[int]:
        codes: Counter[int] = Counter()
        while time.monotonic() < deadline:
            codes[get_error_code(partial(run_transaction, tenant, move_first_item))] += 1
        return codes

    with ThreadPoolExecutor(CONSUMER_COUNT) as pool:
        codes = sum(pool.map(run_consumer, range(CONSUMER_COUNT)), Counter())
    return Outcome(
        set(codes) == {0} and loser_code in (0, 1020),
        f"the retry loops of {CONSUMER_COUNT} consumers ended with the error code counts "
        f"{dict(codes)}; the commit in the fixed order got error code {loser_code}",
    )


run_scenario(run_test, memory_mib=512)
