"""A team whose small disks have no room for a further shard stops the balancing of all other
teams.

Trigger: a cluster of one team with large disks and one whose disks have no room for a shard.
Two machines with large disks are added. No fault is needed. CONTROL=1 leaves out the small
team.
"""

import time
from typing import Any

from harness import Cluster, Outcome, poll_until, run_scenario
from support_repair_disks import mount_disks
from support_repair_machines import (
    IS_CONTROL,
    NodeSpecification,
    describe_teams,
    fill_tenants,
    get_index,
    start_node,
    wait_for_stable_replication,
)

LARGE_NODES, SMALL_NODES, ADDED_NODES = (0, 1), (2, 3), (4, 5)
SMALL_DISK_MIB = 6  # Less than one shard, like a larger disk that has received its last shard.
BALANCING_TIMEOUT_SECONDS = 90


def get_stored_mib(status: Any, index: int) -> int:
    (node,) = (node for node in status["nodes"] if get_index(node["address"]) == index)
    return int(node["storage"]["stored_bytes"]) >> 20


def is_balanced(status: Any) -> bool:
    return 2 * get_stored_mib(status, ADDED_NODES[0]) >= get_stored_mib(status, LARGE_NODES[0])


def add_teams(cluster: Cluster) -> Outcome:
    for index in LARGE_NODES:
        start_node(cluster, index, NodeSpecification(f"machine-{index}"))
    cluster.create_database()
    fill_tenants(
        cluster, cluster.open_database(), tenant_count=8, row_count=20000, value_bytes=4000
    )
    wait_for_stable_replication(cluster, duration_seconds=10)
    for indexes in (ADDED_NODES,) if IS_CONTROL else (SMALL_NODES, ADDED_NODES):
        for index in indexes:
            start_node(cluster, index, NodeSpecification(f"machine-{index}", roles="storage"))
        time.sleep(15)
    has_passed = poll_until(lambda: is_balanced(cluster.get_status()), BALANCING_TIMEOUT_SECONDS)
    status = cluster.get_status()
    return Outcome(
        has_passed,
        f"the first team stores {get_stored_mib(status, LARGE_NODES[0])} MiB and the added team "
        f"{get_stored_mib(status, ADDED_NODES[0])} MiB; {describe_teams(status)}; "
        f"problems: {status['problems']}",
    )


def run_test(cluster: Cluster) -> Outcome:
    with mount_disks(cluster, dict.fromkeys(SMALL_NODES, SMALL_DISK_MIB)):
        return add_teams(cluster)


run_scenario(run_test, replica_count=2, memory_mib=512)
