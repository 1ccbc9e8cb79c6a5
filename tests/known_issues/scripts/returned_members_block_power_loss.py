"""After `recover` without two members, a power loss waits for them although they run.

Trigger: all nodes stop. The logs and one member start with old disks, and two members stay down.
`recover --accept-plan` resumes the service. All nodes stop again, and all nine start.
With CONTROL=1 no disk is old, so the two members have no abandoned commit.
"""

import time

from harness import Cluster, Outcome, poll_until, run_scenario
from support_operator_fleet import IS_CONTROL, Fleet
from support_operator_restore import accept_plan

RESTORED_INDEXES = () if IS_CONTROL else (3, 4, 5, 6)


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in range(9):
        fleet.add_node(index, f"zone-{index % 3}", ("stateless", "log", "storage")[index // 3])
    cluster.create_database()
    cluster.try_statements("set marker old").check_returncode()
    time.sleep(8)  # The controller may improve the role placement after 3 s.
    snapshots = cluster.take_snapshots(RESTORED_INDEXES)
    cluster.try_statements("set marker new").check_returncode()
    time.sleep(7)
    cluster.kill_nodes(list(cluster.nodes))
    cluster.wipe_nodes(RESTORED_INDEXES)
    cluster.restore_snapshots(snapshots)
    fleet.start_nodes(range(7))
    time.sleep(10)
    accept_plan(cluster)
    cluster.try_statements("set later 1").check_returncode()
    time.sleep(10)
    cluster.kill_nodes(list(cluster.nodes))
    fleet.start_nodes(range(9))
    is_served = poll_until(lambda: cluster.try_statements("get later").stdout.strip() == "1", 60)
    print(cluster.try_command("status").stdout)
    figure = f"served: {is_served}; {fleet.describe_problems()}"
    if not is_served:
        result = cluster.try_command("recover", "--accept-data-loss")
        print("second recover:", result.returncode, result.stdout, result.stderr)
        print("marker:", cluster.try_statements("get marker; get later").stdout)
        print(cluster.try_command("status").stdout)
    return Outcome(is_served, figure)


run_scenario(run_test, memory_mib=512)
