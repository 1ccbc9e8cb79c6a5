"""A backup that keeps up with a load never recovers from a stall of 6 s under the same load.

Trigger: 16 teams in one log group take 14 MB/s, the logs read their segments at 125 MB/s, as
from a disk without a page cache, and the store stalls once. CONTROL=1 has no stall.
"""

import time

from harness import BASE_PORT, Cluster, Outcome, run_scenario
from support_fleet import Benchmark, Fleet
from support_limits_store import (
    BACKUP_URL,
    ObjectStore,
    count_background_read_bytes,
    get_backup_status,
)
from support_operator import IS_CONTROL

TEAM_COUNT = 16
LOG_INDEXES = range(5, 8)
STALL_SECONDS = 6
SAMPLE_COUNT = 6
SAMPLE_INTERVAL_SECONDS = 8


def run(cluster: Cluster) -> Outcome:
    store = ObjectStore(BASE_PORT + 99)
    fleet = Fleet(cluster, stateless_count=5, log_count=3, storage_count=3 * TEAM_COUNT)
    fleet.start_nodes(LOG_INDEXES, {"LD_PRELOAD": cluster.build_shim("slow_segment_reads")})
    fleet.create_database()
    options = ["--workload", "blind-write", "--tenants", 200, "--keys", 5000, "--zipf", 0]
    options += ["--value-bytes", 10_000]
    cluster.run_command("bench", *options, "--load-only")
    cluster.run_command("backup", "start", BACKUP_URL)
    Benchmark(cluster, *options, "--rate", 1400, "--duration", 300, "--no-audit")
    time.sleep(12)
    first_lag = get_backup_status(cluster)["lag_seconds"]
    if first_lag > STALL_SECONDS:
        raise RuntimeError(f"the lag is {first_lag:.1f} s before the stall")

    if not IS_CONTROL:
        store.is_available.clear()
    time.sleep(STALL_SECONDS)
    store.is_available.set()

    def count_read_bytes() -> int:
        return sum(count_background_read_bytes(cluster.nodes[index].pid) for index in LOG_INDEXES)

    old_read_bytes, old_written_bytes = count_read_bytes(), store.written_bytes
    lags = []
    for _ in range(SAMPLE_COUNT):
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        lags.append(get_backup_status(cluster)["lag_seconds"])
    ratio = (count_read_bytes() - old_read_bytes) / (store.written_bytes - old_written_bytes)
    return Outcome(
        min(lags[-2:]) < STALL_SECONDS,
        f"the lag was {first_lag:.1f} s before the stall, and "
        f"{', '.join(f'{lag:.1f}' for lag in lags)} s after it; the logs read {ratio:.1f} bytes "
        "for "
        "each uploaded byte",
    )


run_scenario(run, memory_mib=256)
