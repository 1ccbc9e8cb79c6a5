"""While one machine is in maintenance, a team that loses another machine keeps a single copy.

Trigger: five machines without a spare, of which one runs a member of both teams. That one is
stopped under `maintenance --zone`. Another machine is then lost with its disk, and drained.
CONTROL=1 leaves out the `maintenance` command.
"""

import time
from typing import Any

from harness import Cluster, Outcome, poll_until, run_scenario
from support_repair_machines import (
    IS_CONTROL,
    NodeSpecification,
    describe_teams,
    fill_tenants,
    get_index,
    list_teams,
    start_node,
    wait_for_stable_replication,
)

MAINTAINED_NODES = (0, 5)
LOST_NODE = 1
REPAIR_TIMEOUT_SECONDS = 100


def count_fewest_copies(cluster: Cluster, status: Any) -> int:
    return min(
        (
            sum(
                member["ready"] and get_index(member["address"]) in cluster.nodes
                for member in team["members"]
            )
            for team in status.get("teams") or []
            if team["shard_count"] > 0
        ),
        default=0,
    )


def run_test(cluster: Cluster) -> Outcome:
    for index in range(6):
        start_node(cluster, index, NodeSpecification(f"machine-{index % 5}"))
    cluster.create_database()
    fill_tenants(cluster, cluster.open_database(), tenant_count=6, row_count=1000)
    status = wait_for_stable_replication(cluster)
    if len(list_teams(status)) != 2:
        raise RuntimeError(f"expected two teams, got {describe_teams(status)}")

    if not IS_CONTROL:
        cluster.run_command("maintenance", "--zone", "machine-0", "--duration", "1h")
    cluster.kill_nodes(MAINTAINED_NODES)
    time.sleep(5)
    cluster.wipe_nodes([LOST_NODE])
    time.sleep(5)
    cluster.try_command("drain", cluster.get_address(LOST_NODE), "--timeout", 5)
    has_passed = poll_until(
        lambda: count_fewest_copies(cluster, cluster.get_status()) >= 2, REPAIR_TIMEOUT_SECONDS
    )
    status = cluster.get_status()
    return Outcome(
        has_passed,
        f"the weakest team has {count_fewest_copies(cluster, status)} running copies; "
        f"{describe_teams(status)}; problems: {status['problems']}",
    )


run_scenario(run_test, memory_mib=512)
