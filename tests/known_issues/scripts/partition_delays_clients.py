"""After the partition of an availability zone, some clients commit again only after 3 to 4 s.

Trigger: three availability zones of three machines. The controller's availability zone and one
further machine are cut off from the other five. The clients reach all nine. The cluster
recovers within about 1.1 s. CONTROL=1 kills those four machines instead. Needs root.
"""

import statistics
import time

from harness import Cluster, Outcome, run_scenario
from support_core_zones import (
    IS_CONTROL,
    CounterClient,
    create_availability_zone_cluster,
    find_nodes,
    get_index,
    list_availability_zone_nodes,
    partition_nodes,
    remove_firewall_rules,
    start_node,
    wait_for_availability_zone_tolerance,
)
from support_firewall import Firewall

CLIENT_COUNT = 60
TRIAL_COUNT = 8
MAX_GAP_SECONDS = 2.5


def measure_gaps(cluster: Cluster, clients: list[CounterClient]) -> list[float]:
    time.sleep(1)
    status = wait_for_availability_zone_tolerance(cluster)
    minority = list_availability_zone_nodes(get_index(status["controller"]))
    minority.append(next(index for index in find_nodes(status, "log") if index not in minority))
    fault_time = time.monotonic()
    if IS_CONTROL:
        cluster.kill_nodes(minority)
    else:
        partition_nodes(minority, set(range(9)) - set(minority))
    time.sleep(5)
    gaps = [client.get_longest_gap(fault_time) for client in clients]
    if IS_CONTROL:
        for index in minority:
            start_node(cluster, index, availability_zone_count=3)
    else:
        remove_firewall_rules()
    wait_for_availability_zone_tolerance(cluster)
    return gaps


def run(cluster: Cluster) -> Outcome:
    Firewall(cluster)
    create_availability_zone_cluster(cluster)
    clients = [CounterClient(cluster, f"counter-{index}", 0.05) for index in range(CLIENT_COUNT)]
    gaps: list[float] = []
    while len(gaps) < TRIAL_COUNT * CLIENT_COUNT and max(gaps, default=0) <= MAX_GAP_SECONDS:
        gaps += measure_gaps(cluster, clients)
    late_count = sum(gap > MAX_GAP_SECONDS for gap in gaps)
    return Outcome(
        late_count == 0,
        f"{late_count} of {len(gaps)} client gaps exceeded {MAX_GAP_SECONDS} s; median "
        f"{statistics.median(gaps):.1f} s, maximum {max(gaps):.1f} s",
    )


run_scenario(run, memory_mib=512)
