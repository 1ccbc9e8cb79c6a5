"""A team without a running member takes large commits at nearly the normal rate, for as long as
it is down, and the logs must retain them all.

Trigger: four tenants commit 9 MB at a time, at most once in 0.9 s, and the only storage node is
killed. With CONTROL=1 they offer the same bytes per second in commits of 100 kB.
"""

import os
import threading
import time

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_fastpath_quota import IS_CONTROL
from support_sizes_disks import VALUE_BYTES, count_segment_bytes

ROW_COUNT = 1 if IS_CONTROL else 90
TENANT_BYTES_PER_SECOND = 10e6
TENANT_NAMES = [f"tenant{index}" for index in range(4)]
MAX_RATE_RATIO = 0.25


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0], "stateless,log")
    cluster.start_nodes([1], "storage")
    cluster.create_database()
    cluster.run_command("tenant", "create", *TENANT_NAMES)
    database = cluster.open_database(120)
    value = os.urandom(VALUE_BYTES)
    keys = [b"%d" % index for index in range(ROW_COUNT)]
    commit_sizes: list[int] = []

    def write_rows(name: str) -> None:
        tenant = database.open_tenant(name.encode())
        while True:
            next_time = time.monotonic() + ROW_COUNT * VALUE_BYTES / TENANT_BYTES_PER_SECOND
            run_transaction(tenant, lambda transaction: [transaction.set(k, value) for k in keys])
            commit_sizes.append(ROW_COUNT * VALUE_BYTES)
            time.sleep(max(0, next_time - time.monotonic()))

    def measure_megabytes_per_second(duration_seconds: float) -> float:
        commit_sizes.clear()
        time.sleep(duration_seconds)
        return sum(commit_sizes) / duration_seconds / 1e6

    for name in TENANT_NAMES:
        threading.Thread(target=write_rows, args=(name,), daemon=True).start()
    time.sleep(1)
    normal_rate = measure_megabytes_per_second(5)
    cluster.kill_nodes([1])
    time.sleep(15)
    outage_rate = measure_megabytes_per_second(10)
    return Outcome(
        outage_rate < MAX_RATE_RATIO * normal_rate,
        f"the tenants committed {normal_rate:.1f} MB/s before the outage, and {outage_rate:.1f} "
        f"MB/s from 15 to 25 s into it; the log has {count_segment_bytes(cluster, 0) / 1e6:.0f} MB",
    )


run_scenario(run_test, 1, memory_mib=512)
