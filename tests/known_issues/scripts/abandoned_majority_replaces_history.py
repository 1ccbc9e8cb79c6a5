"""An abandoned history that returns with its own majority must not replace the restored one.

With CONTROL=1, its nodes do not return.
"""

import shutil
import time

from harness import Cluster, Outcome, run_scenario
from support_histories import force_coordinator, start_machines
from support_operator import IS_CONTROL

RESTORED_INDEXES = [0, 1, 2]
ADDED_INDEXES = [3, 4, 5]


def run_restore(cluster: Cluster) -> Outcome:
    start_machines(cluster, RESTORED_INDEXES, RESTORED_INDEXES)
    cluster.create_database()
    time.sleep(6)
    snapshots = {index: cluster.directory / f"snapshot-{index}" for index in RESTORED_INDEXES}
    with cluster.pause_nodes(RESTORED_INDEXES):
        for index, snapshot in snapshots.items():
            shutil.copytree(cluster.get_data_directory(index), snapshot)
    time.sleep(3)

    cluster.kill_nodes([1, 2])
    force_coordinator(cluster, 0, ADDED_INDEXES)
    time.sleep(10)

    with cluster.pause_nodes(ADDED_INDEXES):
        cluster.kill_nodes([0])
        for index, snapshot in snapshots.items():
            shutil.rmtree(cluster.get_data_directory(index))
            snapshot.rename(cluster.get_data_directory(index))
        start_machines(cluster, RESTORED_INDEXES, RESTORED_INDEXES)
        cluster.try_statements("set restored acknowledged", timeout_seconds=45).check_returncode()
        if IS_CONTROL:
            cluster.kill_nodes(ADDED_INDEXES)
    time.sleep(30)

    result = cluster.try_statements("get restored")
    value = (result.stdout + result.stderr).strip()
    print(cluster.try_command("status").stdout)
    quarantined_paths = sorted(
        str(path.relative_to(cluster.directory))
        for path in cluster.directory.glob("*/quarantine-*/*")
    )
    return Outcome(
        value == "acknowledged",
        f"expected 'acknowledged', got {value!r}; quarantined: {quarantined_paths}",
    )


if __name__ == "__main__":
    run_scenario(run_restore, memory_mib=1024)
