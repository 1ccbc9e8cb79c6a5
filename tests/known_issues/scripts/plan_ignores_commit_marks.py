"""The plan of `recover` ignores the commit marks while the recovery waits for a team.

Trigger: the log disks and the members' disks are copied, a commit follows, and the coordinators
store marks above it. All nodes stop. The logs and one member start with their copies.
With CONTROL=1 two members start with their copies, so the recovery reaches its check of the marks.
"""

import re
import time

from harness import Cluster, Outcome, run_scenario
from support_operator_fleet import IS_CONTROL, Fleet

RESTORED_INDEXES = (3, 4, 5, 6, 7) if IS_CONTROL else (3, 4, 5, 6)


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in range(9):
        fleet.add_node(index, f"zone-{index % 3}", ("stateless", "log", "storage")[index // 3])
    cluster.create_database()
    cluster.try_statements("set marker old").check_returncode()
    time.sleep(8)  # The controller may improve the role placement after 3 s.
    generation = cluster.get_status()["generation"]
    snapshots = cluster.take_snapshots(RESTORED_INDEXES)
    cluster.try_statements("set marker new").check_returncode()
    time.sleep(7)  # Coordinators write a mark every 5 s.
    if cluster.get_status()["generation"] != generation:
        raise RuntimeError("a recovery has followed the snapshots")
    cluster.kill_nodes(list(cluster.nodes))
    cluster.wipe_nodes(RESTORED_INDEXES)
    cluster.restore_snapshots(snapshots)
    fleet.start_nodes([0, 1, 2, *RESTORED_INDEXES])
    time.sleep(15)
    print("status:", fleet.describe_problems(900))
    plan = cluster.try_command("recover")
    print("plan:", plan.stdout, plan.stderr)
    result = cluster.try_command("recover", "--accept-data-loss")
    print("acceptance:", result.returncode, result.stdout, result.stderr)
    is_applied = result.returncode == 0
    if not is_applied:
        (plan_id,) = re.findall(r"--accept-plan (\w+)", plan.stdout)
        print(cluster.run_command("recover", "--accept-plan", plan_id))
    value = cluster.try_statements("get marker").stdout.strip()
    return Outcome(
        not (is_applied and value == "old"),
        f"applied without a loss id: {is_applied}; expected marker 'new', got {value!r}",
    )


run_scenario(run_test, memory_mib=512)
