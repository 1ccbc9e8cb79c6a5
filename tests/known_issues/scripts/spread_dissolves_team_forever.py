"""The distributor dissolves and forms a team without end, and keeps all data in one
availability zone.

Trigger: a cluster of one team in one availability zone grows by three machines in three
availability zones. Their disks can hold a share of the data, but not all of it. No fault is
needed. CONTROL=1 gives them large disks.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_repair_disks import mount_disks
from support_repair_machines import (
    IS_CONTROL,
    NodeSpecification,
    describe_teams,
    fill_tenants,
    start_node,
)

ADDED_NODES = {3: "az-a", 4: "az-b", 5: "az-c"}
ADDED_DISK_MIB = 2000 if IS_CONTROL else 250
OBSERVATION_SECONDS = 100


def add_machines(cluster: Cluster) -> Outcome:
    for index in range(3):
        start_node(cluster, index, NodeSpecification(f"machine-{index}", "az-a"))
    cluster.create_database()
    fill_tenants(cluster, cluster.open_database(), tenant_count=8, row_count=3000, value_bytes=4000)
    time.sleep(10)
    for index, name in ADDED_NODES.items():
        start_node(cluster, index, NodeSpecification(f"machine-{index}", name, "storage"))
    time.sleep(OBSERVATION_SECONDS)
    status = cluster.get_status()
    removal_count = cluster.count_log_matches('"team_removed"')
    move_count = cluster.count_log_matches('"shard_move_completed"')
    return Outcome(
        removal_count <= 1,
        f"in {OBSERVATION_SECONDS} s, {removal_count} teams were dissolved and {move_count} shards "
        f"moved; {describe_teams(status)}; fully replicated: {status['fully_replicated']}",
    )


def run_test(cluster: Cluster) -> Outcome:
    with mount_disks(cluster, dict.fromkeys(ADDED_NODES, ADDED_DISK_MIB)):
        return add_machines(cluster)


run_scenario(run_test, memory_mib=512)
