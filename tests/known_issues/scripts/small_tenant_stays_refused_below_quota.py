"""A small tenant that has cleared rows until it is 10% below its storage quota stays refused for
tens of seconds, if it also overwrites rows.

Trigger: each of TENANT_COUNT tenants stores 86 kB with a quota of 43 kB, and clears 55% of its
rows. It then overwrites five rows every 100 ms, without changing their size, and tries to insert
4 bytes. With CONTROL=1 it overwrites nothing.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Outcome, get_error_code, run_scenario, wait_until, write_random_rows
from support_fastpath_quota import IS_CONTROL, STORAGE_QUOTA_EXCEEDED

TENANT_COUNT = 12
ROW_COUNT = int(os.environ.get("ROW_COUNT", 400))
VALUE_BYTES = 200
ROW_BYTES = 16 + VALUE_BYTES  # With the key and the tenant's prefix.
MAX_DELAY_SECONDS = 15
TIMEOUT_SECONDS = 60


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    names = [f"tenant{index}" for index in range(TENANT_COUNT)]
    cluster.run_command("tenant", "create", *names)
    database = cluster.open_database()

    def measure_refusal_seconds(name: str) -> float:
        tenant = database.open_tenant(name.encode())
        keys = [b"%08d" % index for index in range(ROW_COUNT)]
        write_random_rows(tenant, keys, VALUE_BYTES)
        cluster.run_command("tenant", "quota", name, "--storage", ROW_COUNT * ROW_BYTES // 2)

        def is_insert_refused() -> bool:
            code = get_error_code(lambda: tenant.set(b"p" + os.urandom(3), b""))
            return code == STORAGE_QUOTA_EXCEEDED

        wait_until(is_insert_refused, "a refused insert")
        kept_keys = keys[: ROW_COUNT * 45 // 100]
        tenant.clear_range(keys[len(kept_keys)], b"\xff")
        start_time = time.monotonic()
        while is_insert_refused() and time.monotonic() - start_time < TIMEOUT_SECONDS:
            if not IS_CONTROL:
                write_random_rows(tenant, random.sample(kept_keys, 5), VALUE_BYTES)
            time.sleep(0.1)
        return time.monotonic() - start_time

    with ThreadPoolExecutor(TENANT_COUNT) as pool:
        delays = sorted(map(round, pool.map(measure_refusal_seconds, names)))
    return Outcome(
        delays[-1] <= MAX_DELAY_SECONDS,
        f"10% below their quotas, the tenants stayed refused for {delays} s; the timeout is "
        f"{TIMEOUT_SECONDS} s",
    )


run_scenario(run_test, memory_mib=512)
