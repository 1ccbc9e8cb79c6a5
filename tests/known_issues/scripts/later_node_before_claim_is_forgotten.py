"""The controller forgets a node of a later history that registered before its first claim.

Trigger: three nodes return to unmarked snapshots. Two of them start with a fourth node, which
knows a later generation and registers. That node stops, and then the third restored node starts.
The controller does not restart, and no command runs. With CONTROL=1 the third node starts first.
"""

import time

from harness import Cluster, Outcome, run_scenario, wait_until
from support_operator_fleet import IS_CONTROL, Fleet

RESTORED_INDEXES = range(3)
LATER_INDEX = 3


def cause_recovery(cluster: Cluster, resolver_count: int) -> None:
    generation = cluster.get_status()["generation"]
    cluster.run_command("configure", "--resolvers", resolver_count)
    wait_until(lambda: (cluster.get_status().get("generation") or 0) > generation, "a recovery")


def is_later_node_listed(cluster: Cluster) -> bool:
    nodes = cluster.get_status().get("nodes", [])
    return any(node["address"] == cluster.get_address(LATER_INDEX) for node in nodes)


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in RESTORED_INDEXES:
        fleet.add_node(index, f"zone-{index}")
    cluster.create_database()
    fleet.add_node(LATER_INDEX, "zone-0", "log")  # It cannot become the controller.
    cluster.try_statements("set marker old").check_returncode()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    cluster.kill_nodes([LATER_INDEX])
    cause_recovery(cluster, 2)  # The generation of the snapshots has no log on that node.
    snapshots = cluster.take_snapshots(RESTORED_INDEXES)
    fleet.start_nodes([LATER_INDEX])
    for resolver_count in (1, 2):
        cause_recovery(cluster, resolver_count)
    cluster.try_statements("set marker new").check_returncode()
    time.sleep(2)
    cluster.kill_nodes([LATER_INDEX])
    cluster.wipe_nodes(RESTORED_INDEXES)
    cluster.restore_snapshots(snapshots)

    fleet.start_nodes([LATER_INDEX, 0, 1])
    wait_until(lambda: is_later_node_listed(cluster), "the later node's registration", 30)
    if IS_CONTROL:
        fleet.start_nodes([2])
    time.sleep(10)
    cluster.kill_nodes([LATER_INDEX])
    time.sleep(3)
    if not IS_CONTROL:
        fleet.start_nodes([2])
    value = cluster.try_statements("get marker", timeout_seconds=20).stdout.strip()
    return Outcome(value != "old", f"expected 'new' or no answer, got {value!r}")


run_scenario(run_test, memory_mib=512)
