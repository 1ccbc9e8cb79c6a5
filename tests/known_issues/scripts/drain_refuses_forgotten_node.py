"""`drain` refuses the address of a dead node that a new controller has never seen.

Trigger: a second node of a zone dies, and is replaced in all its roles. The controller restarts.
With CONTROL=1 the controller keeps running.
"""

import time

from harness import Cluster, Outcome, run_scenario, wait_until
from support_operator_fleet import IS_CONTROL, Fleet

ADDED_INDEX = 5


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in range(ADDED_INDEX):
        fleet.add_node(index, f"zone-{index}")
    cluster.create_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    fleet.add_node(ADDED_INDEX, "zone-0")
    address = cluster.get_address(ADDED_INDEX)
    wait_until(lambda: address in cluster.try_command("status").stdout, "the added node")
    cluster.kill_nodes([ADDED_INDEX])
    time.sleep(4)
    fleet.wait_for_full_replication()
    if not IS_CONTROL:
        controller_indexes = fleet.list_role_indexes("controller")
        fleet.stop_nodes(controller_indexes)
        fleet.start_nodes(controller_indexes)
        time.sleep(8)
        fleet.wait_for_full_replication()
    result = cluster.try_command("drain", address)
    return Outcome(result.returncode == 0, f"drain exited {result.returncode}: {result.stderr!r}")


run_scenario(run_test, memory_mib=512)
