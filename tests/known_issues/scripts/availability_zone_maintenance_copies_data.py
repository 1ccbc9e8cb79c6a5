"""The maintenance of an availability zone copies data after 30 s, while `status` says that it
does not.

Trigger: storage nodes in two availability zones, and a third with only stateless and log nodes.
`maintenance --availability-zone` is granted, and the machines stop for 60 s. REPLICA_COUNT=2
instead uses three equal availability zones and two replicas. CONTROL=1 uses three equal
availability zones and three replicas.
"""

import os
import time

from harness import Cluster, Outcome, is_refusal, run_scenario
from support_repair_machines import (
    ALL_ROLES,
    IS_CONTROL,
    NodeSpecification,
    describe_teams,
    fill_tenants,
    list_teams,
    start_node,
    wait_for_stable_replication,
)

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", 3))
HAS_EQUAL_AVAILABILITY_ZONES = IS_CONTROL or REPLICA_COUNT != 3
MAINTAINED_NODES = (0, 3, 6)
STOP_SECONDS = 60


def run_test(cluster: Cluster) -> Outcome:
    for index in range(9):
        roles = ALL_ROLES if HAS_EQUAL_AVAILABILITY_ZONES or index % 3 != 2 else "stateless,log"
        start_node(cluster, index, NodeSpecification(f"machine-{index}", f"az-{index % 3}", roles))
    cluster.create_database()
    fill_tenants(cluster, cluster.open_database(), tenant_count=6, row_count=2000)
    status = wait_for_stable_replication(cluster, duration_seconds=10)
    earlier_move_count = cluster.count_log_matches('"shard_move_started"')

    result = cluster.try_command("maintenance", "--availability-zone", "az-0", "--duration", "30m")
    if result.returncode != 0:
        return Outcome(is_refusal(result), f"`maintenance` failed: {result.stderr}")
    for index in MAINTAINED_NODES:
        cluster.nodes[index].terminate()
    time.sleep(STOP_SECONDS)
    later_status = cluster.get_status()
    move_count = cluster.count_log_matches('"shard_move_started"') - earlier_move_count
    return Outcome(
        list_teams(later_status) == list_teams(status) and move_count == 0,
        f"{move_count} shard moves; before: {describe_teams(status)}; after {STOP_SECONDS} s: "
        f"{describe_teams(later_status)}; status says: "
        f"{[problem for problem in later_status['problems'] if 'maintenance' in problem]}",
    )


run_scenario(run_test, replica_count=REPLICA_COUNT, memory_mib=512)
