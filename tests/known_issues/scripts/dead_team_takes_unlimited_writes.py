"""A bulk load runs ten times faster while its team is down, and so prolongs the outage of all
tenants.

Trigger: the three processes of a team are killed during a bulk load, and restarted after 12 s.
CONTROL=1 pauses them for 12 s instead, and then kills and restarts them at once. That has the
same outage and the same replay of unpersisted rows, but the commit proxies hold the load back.
"""

import signal
import time
from pathlib import Path

from harness import Cluster, Outcome, poll_until, run_scenario
from support_fleet import Benchmark
from support_limits_network import CommitProbe
from support_operator import IS_CONTROL

LOG_INDEX = 3
STORAGE_INDEXES = range(6, 9)
OUTAGE_SECONDS = 12
MAX_RATE_RATIO = 2
MAX_DELAY_SECONDS = 5


def measure_log_rate(cluster: Cluster, duration_seconds: float) -> float:
    """Returns the MB/s that one log writes."""

    def count_written_bytes() -> int:
        lines = Path(f"/proc/{cluster.nodes[LOG_INDEX].pid}/io").read_text().splitlines()
        return int(dict(line.split(": ") for line in lines)["write_bytes"])

    old_count = count_written_bytes()
    time.sleep(duration_seconds)
    return (count_written_bytes() - old_count) / duration_seconds / 1e6


def run(cluster: Cluster) -> Outcome:
    cluster.create_two_tenant_database()
    probe = CommitProbe(cluster.open_database(170).open_tenant(b"quiet"))
    options = ("--clients", 32, "--value-bytes", 20, "--duration", 300, "--no-audit")
    Benchmark(cluster, "--workload", "bulk-load", *options)
    time.sleep(10)
    normal_rate = measure_log_rate(cluster, 6)

    if IS_CONTROL:
        for index in STORAGE_INDEXES:
            cluster.nodes[index].send_signal(signal.SIGSTOP)
    else:
        cluster.kill_nodes(STORAGE_INDEXES)
    outage_rate = measure_log_rate(cluster, OUTAGE_SECONDS)
    if IS_CONTROL:
        cluster.kill_nodes(STORAGE_INDEXES)
    cluster.start_nodes(STORAGE_INDEXES, "storage", zone_count=9)

    restart_time = time.time()
    commit_count = len(probe.commit_times)
    poll_until(lambda: len(probe.commit_times) > commit_count + 20, 120)
    delay_seconds = probe.get_max_gap(restart_time, time.time())
    return Outcome(
        outage_rate < MAX_RATE_RATIO * normal_rate or delay_seconds < MAX_DELAY_SECONDS,
        f"a log wrote {normal_rate:.1f} MB/s before the outage of {OUTAGE_SECONDS} s, and "
        f"{outage_rate:.1f} MB/s during it; a quiet tenant resumed {delay_seconds:.1f} s after the "
        "restart",
    )


run_scenario(run, memory_mib=512)
