"""A member that stopped before the logs' snapshots ends the wait for its team, so old logs resume.

Trigger: one member of the only team stops. The three log disks are then copied, and a commit
follows, which the other two members persist. All nodes stop, and the logs return to their copies.
The first member starts with the cluster, and its teammates 15 s later. No command runs.
With CONTROL=1 all three members start 15 s later.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_operator_fleet import IS_CONTROL, Fleet

LOG_INDEXES = (3, 4, 5)
OLD_MEMBER_INDEX = 6
CURRENT_MEMBER_INDEXES = (7, 8)


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in range(9):
        fleet.add_node(index, f"zone-{index % 3}", ("stateless", "log", "storage")[index // 3])
    cluster.create_database()
    cluster.try_statements("set marker old").check_returncode()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    fleet.stop_nodes([OLD_MEMBER_INDEX])
    time.sleep(3)
    generation = cluster.get_status()["generation"]
    snapshots = cluster.take_snapshots(LOG_INDEXES)
    cluster.try_statements("set marker new").check_returncode()
    time.sleep(1)
    fleet.stop_nodes(CURRENT_MEMBER_INDEXES)  # SIGTERM persists the commit.
    if cluster.get_status()["generation"] != generation:
        raise RuntimeError("a recovery has followed the snapshots")
    cluster.kill_nodes(list(cluster.nodes))
    cluster.wipe_nodes(LOG_INDEXES)
    cluster.restore_snapshots(snapshots)

    fleet.start_nodes(range(6))
    if not IS_CONTROL:
        fleet.start_nodes([OLD_MEMBER_INDEX])
    time.sleep(15)
    fleet.start_nodes(index for index in range(9) if index not in cluster.nodes)
    time.sleep(5)
    value = cluster.try_statements("get marker", timeout_seconds=15).stdout.strip()
    return Outcome(value != "old", f"expected 'new' or no answer, got {value!r}")


run_scenario(run_test, memory_mib=512)
