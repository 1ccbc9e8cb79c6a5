"""After a change of the controller, a cluster of four zones gets a second zone approved.

Trigger: four machines. One dies, and the cluster becomes fully replicated on the other three, so
/safe-to-stop refuses them. The controller's node restarts. The answer becomes 200, and no
transaction commits after that stop. With CONTROL=1 the controller keeps running.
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
    if not IS_CONTROL:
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
