"""A zone that replaces a dead fourth one and is then drained leaves no spare zone in the register.

Trigger: four machines; one dies. A fifth joins and is drained. The controller restarts.
/safe-to-stop then approves a stop as for three zones. With CONTROL=1 no fifth machine joins.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_operator_fleet import IS_CONTROL, Fleet


def wait_until_settled(fleet: Fleet) -> None:
    time.sleep(4)
    fleet.wait_for_full_replication()
    time.sleep(2)


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in range(4):
        fleet.add_node(index, f"zone-{index}")
    cluster.create_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    cluster.kill_nodes([3])
    wait_until_settled(fleet)
    if not IS_CONTROL:
        fleet.add_node(4, "zone-4")
        wait_until_settled(fleet)
        cluster.try_command("drain", cluster.get_address(4))
        cluster.kill_nodes([4])
        wait_until_settled(fleet)
    controller_indexes = fleet.list_role_indexes("controller")
    fleet.stop_nodes(controller_indexes)
    fleet.start_nodes(controller_indexes)
    time.sleep(8)
    wait_until_settled(fleet)
    status, body = fleet.fetch_stop_advice(0)
    return Outcome(status != 200, f"/safe-to-stop gave {status} {body!r}")


run_scenario(run_test, memory_mib=512)
