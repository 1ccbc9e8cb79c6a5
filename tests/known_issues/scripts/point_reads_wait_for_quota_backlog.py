"""Single point reads wait for throttled scans again if those scans begin with a point read.

Trigger: no fault. At a quota of 1 MB/s, 16 threads run the standard retry loop: a point read, then
a scan of 1 MB. Another thread of the process reads one key per transaction, twice a second.
With CONTROL=1 the scans have no leading point read.
"""

import os
import threading
import time

from harness import Cluster, Outcome, run_scenario, run_transaction, write_random_rows

IS_CONTROL = os.environ.get("CONTROL") == "1"
THREAD_COUNT = int(os.environ.get("THREAD_COUNT", 16))
DURATION_SECONDS = 30
MAX_LATENCY_SECONDS = 2


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    cluster.run_command("tenant", "create", "shop")
    tenant = cluster.open_database(300).open_tenant(b"shop")
    write_random_rows(tenant, [b"row/%04d" % index for index in range(100)], 10_000)
    write_random_rows(tenant, [b"setting"], 10)
    cluster.run_command("tenant", "quota", "shop", "--read-bytes-per-second", "1MB")
    time.sleep(2)
    scan_row_counts = []

    def scan_rows(transaction) -> int:
        if not IS_CONTROL:
            transaction[b"setting"].wait()
        return len(list(transaction.get_range(b"row/", b"row0")))

    def run_scans() -> None:
        while True:
            scan_row_counts.append(run_transaction(tenant, scan_rows))

    for _ in range(THREAD_COUNT):
        threading.Thread(target=run_scans, daemon=True).start()
    time.sleep(2)
    latencies = []
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        run_transaction(tenant, lambda transaction: transaction[b"setting"].wait())
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.5)
    latencies.sort()
    return Outcome(
        latencies[-1] < MAX_LATENCY_SECONDS,
        f"{len(latencies)} single reads: median {latencies[len(latencies) // 2]:.2f} s, maximum "
        f"{latencies[-1]:.2f} s, expected below {MAX_LATENCY_SECONDS} s; "
        f"{len(scan_row_counts)} scans",
    )


run_scenario(run_test, memory_mib=512)
