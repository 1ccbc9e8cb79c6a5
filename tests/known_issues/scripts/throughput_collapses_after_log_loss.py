"""After the loss of one log under an open-loop load below capacity, throughput stays low.

One of the three log nodes is killed, and restarts after OUTAGE_SECONDS. With SPARE_LOG=1 it is
paused instead, and a fourth log node replaces it.
All nodes share one core. The offered rate is LOAD_PERCENT of the measured closed-loop rate.
The script passes if the mean rate from 5 to 30 s after the fault is 90% of the offered rate.
It needs an otherwise idle core, CORE_INDEX. With CONTROL=1 there is no fault.
"""

import os
import re
import signal
import statistics
import subprocess
import time
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

from harness import CIRRUSKV, Cluster, Outcome, run_scenario
from support_clients import IS_CONTROL
from support_outcome_lookup import find_role_indexes

CORE_INDEX = int(os.environ.get("CORE_INDEX", max(os.sched_getaffinity(0))))
LOAD_PERCENT = int(os.environ.get("LOAD_PERCENT", 65))
HAS_SPARE_LOG = os.environ.get("SPARE_LOG") == "1"
OUTAGE_SECONDS = 2
BENCH_ARGUMENTS = ("--tenants", 100, "--keys", 200_000, "--seed", 1, "--no-audit", "--warmup", 1)


def run_bench(cluster: Cluster, *arguments: object) -> Iterator[int]:
    """Yields the commit count of each second."""
    command = (CIRRUSKV, "bench", *BENCH_ARGUMENTS, "--processes", 4, "--threads", 1, *arguments)
    process = cluster.start_process(*command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    for line in process.stderr:
        if match := re.search(rb"(\d+) commits/s", line):
            yield int(match[1])


def measure_rates(cluster: Cluster, rates: Iterator[int], count: int) -> tuple[list[int], float]:
    """Returns the next `count` rates, and the fraction of a core that the nodes used meanwhile."""

    def read_cpu_seconds() -> float:
        paths = (Path(f"/proc/{node.pid}/stat") for node in cluster.nodes.values())
        tick_count = sum(int(field) for path in paths for field in path.read_text().split()[13:15])
        return tick_count / os.sysconf("SC_CLK_TCK")

    start_seconds = read_cpu_seconds()
    return list(islice(rates, count)), (read_cpu_seconds() - start_seconds) / count


def run_log_loss(cluster: Cluster) -> Outcome:
    all_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {CORE_INDEX})
    log_indexes = range(3, 7 if HAS_SPARE_LOG else 6)
    for indexes, role in ((range(3), "stateless"), (log_indexes, "log"), (range(7, 10), "storage")):
        cluster.start_nodes(indexes, role, zone_count=10)
    os.sched_setaffinity(0, all_cores - {CORE_INDEX})
    cluster.create_database()
    time.sleep(4)  # The controller may improve the role placement after 3 s.
    log_index = find_role_indexes(cluster, "log")[0]
    capacity = statistics.median(run_bench(cluster, "--duration", 8, "--clients", 1000))
    offered_rate = int(capacity * LOAD_PERCENT / 100)
    arguments = ("--skip-load", "--duration", 45, "--rate", offered_rate, "--clients", 200_000)
    rates = run_bench(cluster, *arguments)
    rates_before, cpu_before = measure_rates(cluster, rates, 8)
    if statistics.mean(rates_before[1:]) < 0.95 * offered_rate:
        raise RuntimeError(f"expected {offered_rate}/s before the fault, got {rates_before}")
    if not IS_CONTROL and HAS_SPARE_LOG:
        cluster.nodes[log_index].send_signal(signal.SIGSTOP)
    elif not IS_CONTROL:
        cluster.kill_nodes([log_index])
        time.sleep(OUTAGE_SECONDS)
        os.sched_setaffinity(0, {CORE_INDEX})
        cluster.start_nodes([log_index], "log", zone_count=10)
        os.sched_setaffinity(0, all_cores - {CORE_INDEX})
    rates_after, cpu_after = measure_rates(cluster, rates, 30)
    return Outcome(
        statistics.mean(rates_after[5:]) >= 0.9 * offered_rate,
        f"capacity {capacity:.0f}/s, offered {offered_rate}/s; percent of the offered rate in each "
        f"second: {[100 * rate // offered_rate for rate in rates_after]}; "
        f"node CPU {cpu_before:.2f} cores before and {cpu_after:.2f} after",
    )


run_scenario(run_log_loss, memory_mib=1024)
