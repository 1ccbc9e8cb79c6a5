"""A one-way partition of the controller's availability zone stops commits for as long as it
lasts.

Trigger: three availability zones of three machines, fully replicated. A firewall drops the
connections into the availability zone of the controller; those that its nodes open still work.
The other six machines and the client reach each other. CONTROL=1 blocks another availability
zone. Needs root.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_core_zones import (
    IS_CONTROL,
    CounterClient,
    block_inbound_connections,
    create_availability_zone_cluster,
    get_index,
    list_availability_zone_nodes,
)
from support_firewall import Firewall

BLOCK_SECONDS = 40
MAX_GAP_SECONDS = 5


def run(cluster: Cluster) -> Outcome:
    Firewall(cluster)
    status = create_availability_zone_cluster(cluster)
    client = CounterClient(cluster, "counter")
    time.sleep(1)
    blocked_indexes = list_availability_zone_nodes(get_index(status["controller"]) + IS_CONTROL)
    block_inbound_connections(blocked_indexes)
    block_time = time.monotonic()
    time.sleep(BLOCK_SECONDS)
    gap_seconds = client.get_longest_gap(block_time)
    addresses = cluster.cluster_file.read_text().strip().partition("@")[2].split(",")
    coordinator_indexes = sorted(map(get_index, addresses))
    return Outcome(
        gap_seconds < MAX_GAP_SECONDS,
        f"no commit for {gap_seconds:.1f} s of a block of {BLOCK_SECONDS} s; blocked nodes "
        f"{blocked_indexes}; coordinators afterwards {coordinator_indexes}",
    )


run_scenario(run, memory_mib=512)
