"""A storage member that restarts during a bulk load does not catch up while the load lasts.

Trigger: a bulk load runs at the rate that its team admits. One member is killed, and restarted
after 10 s. CONTROL=1 ends the load at that restart.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_fleet import Benchmark, Fleet
from support_operator import IS_CONTROL
from support_sizes_disks import (
    count_segment_bytes,
    get_parameter,
    make_disk_environment,
    print_progress,
)

MEMBER_INDEX = 8
OBSERVATION_SECONDS = int(get_parameter("OBSERVATION_SECONDS", 120))


def measure_lag_seconds(cluster: Cluster) -> float:
    status = cluster.get_status()
    versions = [node["storage"]["applied_version"] for node in status["nodes"] if "storage" in node]
    print_progress(f"{status['problems']}")
    return (status["committed_version"] - min(versions)) / 1e6


def run(cluster: Cluster) -> Outcome:
    environment = make_disk_environment(
        cluster, ".table", write_rate=get_parameter("WRITE_RATE", 5e6)
    )
    fleet = Fleet(cluster, stateless_count=3, log_count=3, storage_count=3)
    fleet.start_nodes(range(6, 9), environment)
    fleet.create_database()
    options = ("--clients", 32, "--value-bytes", 500, "--duration", 400, "--no-audit")
    load = Benchmark(cluster, "--workload", "bulk-load", *options)
    time.sleep(25)
    cluster.kill_nodes([MEMBER_INDEX])
    time.sleep(10)
    fleet.start_nodes([MEMBER_INDEX], environment)
    if IS_CONTROL:
        load.send_interrupt()
    start_time = time.monotonic()
    lags = []
    while time.monotonic() - start_time < OBSERVATION_SECONDS:
        time.sleep(15)
        lags.append(measure_lag_seconds(cluster))
        print_progress(f"lag {lags[-1]:.1f} s, {count_segment_bytes(cluster, 3) / 1e6:.0f} MB")
        if cluster.is_fully_replicated():
            return Outcome(
                True, f"fully replicated {time.monotonic() - start_time:.0f} s after the restart"
            )
    return Outcome(
        False,
        f"not fully replicated {OBSERVATION_SECONDS} s after the restart; the member lagged by "
        f"{', '.join(f'{lag:.0f}' for lag in lags)} s at intervals of 15 s",
    )


run_scenario(run, memory_mib=256)
