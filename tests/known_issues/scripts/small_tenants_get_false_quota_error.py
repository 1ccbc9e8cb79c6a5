"""Tenants that store a tenth of their storage quota get the permanent error
storage_quota_exceeded.

Trigger: 400 tenants have a quota of 20,000 bytes. Each writes two rows of 1,000 bytes, and then
tries to add a row of 10 bytes. CONTROL=1 uses a quota of 200,000 bytes.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Outcome, get_error_code, run_scenario, write_random_rows
from support_fleet import Fleet
from support_operator import IS_CONTROL

TENANT_COUNT = 400
QUOTA_BYTES = int(os.environ.get("QUOTA_BYTES", 200_000 if IS_CONTROL else 20_000))


def run(cluster: Cluster) -> Outcome:
    Fleet(cluster, stateless_count=3, log_count=3, storage_count=3).create_database()
    cluster.run_command("tenant", "default-quota", "--storage", QUOTA_BYTES)
    names = [f"tenant-{number}" for number in range(TENANT_COUNT)]
    cluster.run_command("tenant", "create", *names)
    database = cluster.open_database()
    tenants = [database.open_tenant(name.encode()) for name in names]

    def write_rows(keys: list[bytes], value_bytes: int) -> list[int]:
        with ThreadPoolExecutor(8) as pool:
            return list(
                pool.map(
                    lambda tenant: get_error_code(
                        lambda: write_random_rows(tenant, keys, value_bytes)
                    ),
                    tenants,
                )
            )

    write_rows([b"a", b"b"], QUOTA_BYTES // 20 if not IS_CONTROL else 1000)
    time.sleep(5)
    error_counts = Counter(code for code in write_rows([b"c"], 10) if code != 0)
    return Outcome(
        not error_counts,
        f"{sum(error_counts.values())} of {TENANT_COUNT} tenants with at most a tenth of their "
        "quota of "
        f"{QUOTA_BYTES} bytes were refused, with the error counts {dict(error_counts)}; "
        f"{cluster.count_log_matches('over its quota')} verdicts `over its quota`",
    )


run_scenario(run, memory_mib=512)
