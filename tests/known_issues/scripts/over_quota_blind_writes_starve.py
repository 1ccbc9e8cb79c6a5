"""Above the storage quota, blind writes of one hot key starve, although they do not grow the
tenant.

Trigger: a tenant exceeds its storage quota, and 100 threads increment one existing counter with
the atomic operation `add`, in the standard retry loop. The control sets a quota that is not
exceeded.
"""

import struct
import threading
import time

from harness import (
    Cluster,
    Outcome,
    get_error_code,
    run_scenario,
    run_transaction,
    wait_until,
    write_random_rows,
)
from support_services_common import IS_CONTROL, start_database

THREAD_COUNT = 100
LOAD_SECONDS = 25
MAX_LATENCY_SECONDS = 10
STORAGE_QUOTA_EXCEEDED = 2225
ONE = struct.pack("<q", 1)


def run(cluster: Cluster) -> Outcome:
    start_database(cluster)
    cluster.run_command("tenant", "create", "shop")
    tenant = cluster.open_database().open_tenant(b"shop")
    tenant[b"counter"] = bytes(8)
    write_random_rows(tenant, (b"row%d" % index for index in range(300)), 10_000)
    cluster.run_command("tenant", "quota", "shop", "--storage", "1GB" if IS_CONTROL else "1MB")
    if not IS_CONTROL:
        wait_until(
            lambda: get_error_code(lambda: tenant.set(b"new%f" % time.time(), b""))
            == STORAGE_QUOTA_EXCEEDED,
            "a refused insert",
        )
    latencies: list[list[float]] = [[] for _ in range(THREAD_COUNT)]
    deadline = time.monotonic() + LOAD_SECONDS

    def increment_counter(thread_latencies: list[float]) -> None:
        while (start_time := time.monotonic()) < deadline:
            run_transaction(tenant, lambda transaction: transaction.add(b"counter", ONE))
            thread_latencies.append(time.monotonic() - start_time)

    threads = [threading.Thread(target=increment_counter, args=(each,)) for each in latencies]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    max_latencies = [max(each) for each in latencies]
    starved_count = sum(latency > MAX_LATENCY_SECONDS for latency in max_latencies)
    return Outcome(
        starved_count == 0,
        f"{starved_count} of {THREAD_COUNT} threads waited over {MAX_LATENCY_SECONDS} s for one "
        "commit, "
        f"at most {max(max_latencies):.2f} s of the {LOAD_SECONDS} s; "
        f"{sum(map(len, latencies)) // LOAD_SECONDS} commits/s",
    )


run_scenario(run)
