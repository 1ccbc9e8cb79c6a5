"""After a change of the controller, /safe-to-stop approves a stop that it has refused before.

Trigger: nine zones, of which four accept logs. One log node dies, so /safe-to-stop refuses the
other three. The controller's node restarts, as in any rolling restart. The answer becomes 200,
and no transaction commits after that stop. With CONTROL=1 the controller keeps running.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_operator_fleet import IS_CONTROL, Fleet


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in range(9):
        fleet.add_node(index, f"zone-{index}", "stateless,storage" if index < 5 else "log")
    cluster.create_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    cluster.kill_nodes(fleet.list_role_indexes("log")[:1])
    time.sleep(2)
    fleet.wait_for_full_replication()
    index = fleet.list_role_indexes("log")[0]
    first_status, _ = fleet.fetch_stop_advice(index)
    if not IS_CONTROL:
        controller_indexes = fleet.list_role_indexes("controller")
        fleet.stop_nodes(controller_indexes)
        fleet.start_nodes(controller_indexes)
    time.sleep(12)
    fleet.wait_for_full_replication()
    time.sleep(2)
    second_status, _ = fleet.fetch_stop_advice(index)
    figure = f"/safe-to-stop gave {first_status}, and then {second_status}"
    if second_status != 200:
        return Outcome(True, figure)
    fleet.stop_nodes([index])
    has_committed = cluster.try_statements("set marker 1", timeout_seconds=15).returncode == 0
    return Outcome(has_committed, f"{figure}; a commit succeeded within 15 s: {has_committed}")


run_scenario(run_test, memory_mib=512)
