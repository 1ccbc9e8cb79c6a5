"""A tenant with 1.5 times its storage quota of 256 KiB still inserts long after the stated second.

Trigger: no fault. Each of 100 tenants writes 393,000 bytes at once, and inserts a row 5 s later.
With CONTROL=1 the quota is one byte lower, so the replicas count the rows instead of sampling them.
"""

import os
import time
from functools import partial

from harness import Cluster, Outcome, get_error_code, run_scenario, write_random_rows

QUOTA_BYTES = 256 * 1024 - (os.environ.get("CONTROL") == "1")
ROW_COUNT = int(os.environ.get("ROW_COUNT", 393))
TENANT_NAMES = [f"t{index}" for index in range(100)]


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    cluster.run_command("tenant", "default-quota", "--storage", QUOTA_BYTES)
    cluster.run_command("tenant", "create", *TENANT_NAMES)
    database = cluster.open_database()
    tenants = [database.open_tenant(name.encode()) for name in TENANT_NAMES]
    for tenant in tenants:
        write_random_rows(tenant, [b"%04d" % index for index in range(ROW_COUNT)], 996)
    admitted_counts = []
    for round_index in range(5):
        time.sleep(5)
        key = b"extra%d" % round_index
        codes = [get_error_code(partial(write_random_rows, tenant, [key], 1)) for tenant in tenants]
        admitted_counts.append(codes.count(0))
    return Outcome(
        not any(admitted_counts),
        f"quota {QUOTA_BYTES}, stored {ROW_COUNT * 1000} bytes: tenants of 100 with an admitted "
        f"insert, at intervals of 5 s: {admitted_counts}, expected none",
    )


run_scenario(run_test, memory_mib=1024)
