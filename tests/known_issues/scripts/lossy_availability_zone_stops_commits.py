"""Packet loss on the links of one availability zone stops all commits for 6 to 10 s at a time.

Trigger: three availability zones of three machines. 40% of the packets into and out of one
availability zone are dropped. The other six machines and the client reach each other without
loss. CONTROL=1 drops all of those packets. The controller resigns after 200 ms of that,
and its successor starts without the penalties, often
inside the lossy availability zone. Needs root.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_core_zones import (
    IS_CONTROL,
    CounterClient,
    create_availability_zone_cluster,
    drop_packets,
    get_index,
    list_availability_zone_nodes,
    remove_firewall_rules,
    wait_for_availability_zone_tolerance,
)
from support_firewall import Firewall

LOSS_PERCENT = 40
TRIAL_COUNT = 7
MAX_GAP_SECONDS = 5


def run(cluster: Cluster) -> Outcome:
    Firewall(cluster)
    create_availability_zone_cluster(cluster)
    client = CounterClient(cluster, "counter")
    gaps: list[float] = []
    while len(gaps) < TRIAL_COUNT and max(gaps, default=0) < MAX_GAP_SECONDS:
        status = wait_for_availability_zone_tolerance(cluster)
        offset = len(gaps) + 1  # Each trial chooses another availability zone.
        lossy_indexes = list_availability_zone_nodes(get_index(status["controller"]) + offset)
        fault_time = time.monotonic()
        drop_packets(lossy_indexes, "" if IS_CONTROL else f"numgen random mod 100 < {LOSS_PERCENT}")
        time.sleep(16)
        gaps.append(round(client.get_longest_gap(fault_time), 1))
        remove_firewall_rules()
    return Outcome(max(gaps) < MAX_GAP_SECONDS, f"longest commit gap of each trial: {gaps} s")


run_scenario(run, memory_mib=512)
