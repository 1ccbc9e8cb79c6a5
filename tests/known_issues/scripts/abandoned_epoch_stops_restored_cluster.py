"""One node of an abandoned history that contains a forced change returns to a restored cluster.

With CONTROL=1 the abandoned history has no `force-coordinators`.
"""

import os
import time

from harness import Cluster, Outcome, run_scenario, wait_until
from support_operator import (
    IS_CONTROL,
    can_read_value,
    cause_recoveries,
    describe_problems,
    get_node_cluster_file,
    list_exited_indexes,
    list_role_indexes,
    start_machines,
)

NODES = range(3)
LATE_INDEX = 3


def start_late_node(cluster: Cluster) -> Outcome:
    start_machines(cluster, NODES)
    cluster.create_database()
    cluster.run_command("shell", "-e", "set key before_snapshot")
    snapshots = cluster.take_snapshots(NODES)

    start_machines(cluster, [LATE_INDEX])
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 4, "the registration of node 3")
    cluster.kill_nodes([1, 2])
    if not IS_CONTROL:
        cluster.run_command("force-coordinators", "--accept-data-loss", cluster.get_address(0))
    start_machines(cluster, [1, 2])
    wait_until(cluster.is_fully_replicated, "full replication before the restore")
    cause_recoveries(cluster, 4)
    cluster.run_command("shell", "-e", "set key abandoned")

    cluster.kill_nodes([LATE_INDEX])
    cluster.wipe_nodes(NODES)
    cluster.restore_snapshots(snapshots)
    for path in (cluster.cluster_file, *(get_node_cluster_file(cluster, index) for index in NODES)):
        cluster.write_cluster_file(path, NODES)
    start_machines(cluster, NODES)
    wait_until(cluster.is_fully_replicated, "full replication after the restore")
    cluster.run_command("shell", "-e", "set key after_restore")

    start_machines(cluster, [LATE_INDEX])
    time.sleep(10)
    if not can_read_value(cluster, "key", "after_restore", 20):
        return Outcome(False, f"the late node stops the cluster: {describe_problems(cluster)}")
    controller_indexes = list_role_indexes(cluster.get_status(), "controller")
    restarted_indexes = NODES if os.environ.get("RESTART_ALL") == "1" else controller_indexes
    cluster.kill_nodes(restarted_indexes)
    start_machines(cluster, restarted_indexes)
    if can_read_value(cluster, "key", "after_restore", 30):
        return Outcome(True, f"reads succeed; exited nodes: {list_exited_indexes(cluster)}")
    problems = describe_problems(cluster, 450)
    result = cluster.try_command("recover", "--accept-data-loss")
    read_result = cluster.try_statements("get key")
    return Outcome(
        False,
        f"no read for 30 s after a restart of the nodes {list(restarted_indexes)}: {problems}; "
        f"that command exited {result.returncode}: {result.stdout} {result.stderr}; "
        f"expected after_restore, got: {read_result.stdout} {read_result.stderr}",
    )


run_scenario(start_late_node, memory_mib=512)
