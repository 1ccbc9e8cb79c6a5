"""The replacement of a disk in a live zone erases a dead fourth zone from the register.

Trigger: four machines; one dies. Another returns with an empty disk. The controller restarts.
/safe-to-stop then approves a stop that ends all commits. With CONTROL=1 the disk is kept.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_operator_fleet import IS_CONTROL, Fleet


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in range(4):
        fleet.add_node(index, f"zone-{index}")
    cluster.create_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    cluster.kill_nodes([3])
    time.sleep(3)
    fleet.wait_for_full_replication()
    time.sleep(2)
    first_status, _ = fleet.fetch_stop_advice(0)
    controller_indexes = fleet.list_role_indexes("controller")
    replaced_index = max({0, 1, 2} - set(controller_indexes))
    (cluster.kill_nodes if IS_CONTROL else cluster.wipe_nodes)([replaced_index])
    fleet.start_nodes([replaced_index])
    time.sleep(12)
    fleet.wait_for_full_replication()
    print("before the controller's restart:", fleet.fetch_stop_advice(0))
    controller_indexes = fleet.list_role_indexes("controller")
    fleet.stop_nodes(controller_indexes)
    fleet.start_nodes(controller_indexes)
    time.sleep(12)
    fleet.wait_for_full_replication()
    time.sleep(2)
    second_status, body = fleet.fetch_stop_advice(0)
    figure = f"/safe-to-stop gave {first_status}, and then {second_status} {body!r}"
    if second_status != 200:
        return Outcome(True, figure)
    fleet.stop_nodes([0])
    has_committed = cluster.try_statements("set marker 1", timeout_seconds=15).returncode == 0
    return Outcome(has_committed, f"{figure}; a commit succeeded within 15 s: {has_committed}")


run_scenario(run_test, memory_mib=512)
