"""Labelling a cluster whose rack names repeat dissolves a team, whose nodes then stay unused.

Trigger: a cluster has the zones rack-0 to rack-2 in each of three data centers, and one team in
each. Its nodes restart with --availability-zone. CONTROL=1 uses rack names that are unique.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_repair_machines import (
    IS_CONTROL,
    NodeSpecification,
    describe_teams,
    fill_tenants,
    list_teams,
    start_node,
    wait_for_stable_replication,
)

NODE_COUNT = 9
SPREAD_TIMEOUT_SECONDS = 120


def get_zone(index: int) -> str:
    return f"rack-{index if IS_CONTROL else index % 3}"


def run_test(cluster: Cluster) -> Outcome:
    for index in range(NODE_COUNT):
        start_node(cluster, index, NodeSpecification(get_zone(index)))
        if index == 2:
            cluster.create_database()
        elif index % 3 == 2:
            time.sleep(3)  # The three nodes form a team.
    fill_tenants(cluster, cluster.open_database(), tenant_count=6, row_count=1000)
    status = wait_for_stable_replication(cluster)

    for index in range(NODE_COUNT):
        cluster.nodes[index].terminate()
        cluster.nodes[index].wait()
        start_node(cluster, index, NodeSpecification(get_zone(index), f"az-{index // 3}"))
        time.sleep(2)
    try:
        later_status = wait_for_stable_replication(cluster, 15, SPREAD_TIMEOUT_SECONDS)
    except TimeoutError:
        later_status = cluster.get_status()
    return Outcome(
        len(list_teams(later_status)) == len(list_teams(status)),
        f"before: {describe_teams(status)}; after: {describe_teams(later_status)}; fully "
        "replicated: "
        f"{later_status['fully_replicated']}; last problem: {later_status['problems'][-1:]}",
    )


run_scenario(run_test, memory_mib=512)
