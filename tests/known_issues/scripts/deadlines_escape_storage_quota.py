"""Above its storage quota, a tenant doubles its size by adding times to live to its rows.

Trigger: a tenant with 200,000 rows of 10 bytes exceeds its quota, and sets each row again with
a time to live. No fault. CONTROL=1 sets them again without one.
"""

import json
import os
import time
from typing import Any

from harness import Cluster, Outcome, get_error_code, run_scenario, run_transaction, wait_until

ROW_COUNT = 200_000
BATCH_ROW_COUNT = 1000
STORAGE_QUOTA_EXCEEDED = 2225


def read_tenant(cluster: Cluster) -> Any:
    tenants = json.loads(cluster.run_command("tenant", "list", "--json", "--sizes"))
    return next(tenant for tenant in tenants if tenant["name"] == "shop")


def set_rows(tenant: Any, time_to_live_ms: int) -> None:
    def set_batch(transaction: Any) -> None:
        transaction[b"\xff\xff/transaction/ttl_ms"] = b"%d" % time_to_live_ms
        for index in range(first_index, first_index + BATCH_ROW_COUNT):
            transaction[b"%09d" % index] = b"1"

    for first_index in range(0, ROW_COUNT, BATCH_ROW_COUNT):  # noqa: B007
        run_transaction(tenant, set_batch)


def run_quota_scenario(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    cluster.run_command("tenant", "create", "shop")
    tenant = cluster.open_database().open_tenant(b"shop")
    set_rows(tenant, 0)
    time.sleep(8)
    initial_bytes = read_tenant(cluster)["stored_bytes"]
    quota_bytes = initial_bytes * 9 // 10
    cluster.run_command("tenant", "quota", "shop", "--storage", quota_bytes)
    wait_until(lambda: read_tenant(cluster)["over_storage_quota"], "the storage quota's verdict")

    time_to_live_ms = 0 if os.environ.get("CONTROL") == "1" else 86_400_000
    code = get_error_code(lambda: set_rows(tenant, time_to_live_ms))
    if code not in (0, STORAGE_QUOTA_EXCEEDED):
        raise RuntimeError(f"expected success or storage_quota_exceeded, got {code}")
    time.sleep(8)
    final_bytes = read_tenant(cluster)["stored_bytes"]
    return Outcome(
        final_bytes < 1.3 * initial_bytes,
        f"above a quota of {quota_bytes} bytes, the tenant went from {initial_bytes} to "
        f"{final_bytes} bytes; the sets ended with code {code}",
    )


run_scenario(run_quota_scenario, memory_mib=512)
