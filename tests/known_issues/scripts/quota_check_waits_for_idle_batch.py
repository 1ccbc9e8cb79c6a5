"""Above the storage quota, each read-modify-write on a quiet cluster takes about 200 ms.

Trigger: a tenant exceeds its storage quota. One client reads a row and replaces it by one of
the same size, with pauses of 20 ms, as the only consumer of a queue with leases does. The
control does not exceed its quota.
"""

import statistics
import time
from typing import Any

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_fastpath_quota import IS_CONTROL, create_tenant, exceed_storage_quota

COMMIT_COUNT = 30
MAX_MEDIAN_MS = 100


def replace_row(transaction: Any) -> None:
    transaction.set(b"job", bytes(reversed(transaction[b"job"].wait())))


def run(cluster: Cluster) -> Outcome:
    tenant = create_tenant(cluster)
    tenant[b"job"] = b"payload"
    if not IS_CONTROL:
        exceed_storage_quota(cluster, tenant)
    latencies_ms = []
    for _ in range(COMMIT_COUNT):
        time.sleep(0.02)
        start_time = time.monotonic()
        run_transaction(tenant, replace_row)
        latencies_ms.append(1000 * (time.monotonic() - start_time))
    median_ms = statistics.median(latencies_ms)
    return Outcome(median_ms <= MAX_MEDIAN_MS, f"median latency {median_ms:.1f} ms")


run_scenario(run, memory_mib=512)
