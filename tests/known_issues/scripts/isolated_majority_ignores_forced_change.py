"""An old majority that is cut off with its logs must not commit after `force-coordinators`.

Node 0 is that majority. It is paused during the change, and then reaches no other node. With
CONTROL=1, the other nodes keep running when it resumes.
"""

import time

from harness import Cluster, Outcome, run_scenario, wait_until
from support_histories import make_cluster_file, start_machines
from support_operator import IS_CONTROL, try_statements
from support_recovery import find_nodes_with_role


def run_partition(cluster: Cluster) -> Outcome:
    start_machines(cluster, [0], [0])
    cluster.create_database()
    cluster.start_nodes([1], "stateless")
    wait_until(lambda: len(cluster.get_status().get("nodes", [])) == 2, "two registered nodes")
    wait_until(lambda: find_nodes_with_role(cluster, "coordinator") == [0], "one coordinator")
    time.sleep(3)

    with cluster.pause_nodes([0]):
        cluster.run_command("force-coordinators", "--accept-data-loss", cluster.get_address(1))
        if not IS_CONTROL:
            cluster.kill_nodes([1])
    time.sleep(10)
    result = try_statements(cluster, make_cluster_file(cluster, "old", [0]), "set key value")
    print(cluster.try_command("status").stdout)
    is_old_set_active = find_nodes_with_role(cluster, "coordinator") != [1]
    return Outcome(
        result.returncode != 0 or not is_old_set_active,
        f"the write exited {result.returncode}; the old set is active: {is_old_set_active}",
    )


if __name__ == "__main__":
    run_scenario(run_partition, replica_count=1, memory_mib=1024)
