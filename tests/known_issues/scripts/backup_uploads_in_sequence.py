"""A backup falls ever further behind a steady load, because it uploads one object at a time.

Trigger: a store with 100 ms of latency and 30 MB/s on each connection, without a limit on their
sum, and 32 MB/s of writes for 36 s. CONTROL=1 writes 8 MB/s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BASE_PORT, Cluster, Outcome, run_scenario, write_random_rows
from support_limits_store import BACKUP_URL, ObjectStore, get_backup_status
from support_operator import IS_CONTROL

COMMITS_PER_SECOND = 8 if IS_CONTROL else 32  # Each has 1 MB.
LOAD_SECONDS = 36
MAX_LAG_SECONDS = 6


def run(cluster: Cluster) -> Outcome:
    store = ObjectStore(BASE_PORT + 99, latency_seconds=0.1, bytes_per_second=30e6)
    cluster.create_two_tenant_database()
    cluster.run_command("backup", "start", BACKUP_URL)
    tenant = cluster.open_database().open_tenant(b"noisy")
    start_time = time.monotonic()

    def commit_rows(index: int) -> None:
        time.sleep(max(0, start_time + index / COMMITS_PER_SECOND - time.monotonic()))
        write_random_rows(tenant, (b"%d/%d" % (index % 20, row) for row in range(10)), 100_000)

    lags = []
    with ThreadPoolExecutor(4) as executor:
        commits = executor.map(commit_rows, range(COMMITS_PER_SECOND * LOAD_SECONDS))
        for _ in range(6):
            time.sleep(LOAD_SECONDS / 6)
            lags.append(get_backup_status(cluster)["lag_seconds"])
        commit_count = len(list(commits))
    duration_seconds = time.monotonic() - start_time
    return Outcome(
        min(lags[-2:]) < MAX_LAG_SECONDS,
        f"{commit_count / duration_seconds:.0f} MB/s written and "
        f"{store.written_bytes / duration_seconds / 1e6:.0f} MB/s uploaded, with at most "
        f"{store.max_upload_count} uploads at once; the lag was "
        f"{', '.join(f'{lag:.1f}' for lag in lags)} s",
    )


run_scenario(run)
