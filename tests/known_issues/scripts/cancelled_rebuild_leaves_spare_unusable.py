"""A spare restores full replication.

A dead member returns while its spare verifies the received checkpoint, which ends the replacement.
Later that member fails for good. The spare's disk has room for one copy and its working space.
Expected: the spare replaces the member. CONTROL=1 ends the first replacement during the transfer.
"""

import os
import time

from harness import Cluster, Outcome, poll_until, run_scenario, wait_until
from support_moves import VALUE_BYTES, ZONE_COUNT, get_member_indexes, list_teams, write_rows

ROW_COUNT = 20_000
# The reserves and the working space of all nodes on the device need 3.75 times the data size.
SPARE_DISK_BYTES = int(4.4 * ROW_COUNT * VALUE_BYTES)
TEAM_NODES = (5, 6, 7)
FAILED_NODE = 5
SPARE_NODE = 8
INTERRUPTED_DIRECTORY = "transfer" if os.environ.get("CONTROL") == "1" else "engine-*"


def is_spare_in_team(cluster: Cluster) -> bool:
    return all(SPARE_NODE in get_member_indexes(team) for team in list_teams(cluster))


def reproduce_defect(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(5), "stateless,log", zone_count=ZONE_COUNT)
    cluster.start_nodes(TEAM_NODES, "storage", zone_count=ZONE_COUNT)
    cluster.create_database()
    environment = {
        "LD_PRELOAD": cluster.build_shim("small_disk_shim"),
        "DISK_BYTES": str(SPARE_DISK_BYTES),
    }
    cluster.start_nodes([SPARE_NODE], "storage", zone_count=ZONE_COUNT, environment=environment)
    write_rows(cluster.open_database(), ROW_COUNT)

    cluster.kill_nodes([FAILED_NODE])
    storage_directory = cluster.get_data_directory(SPARE_NODE) / "storage"
    deadline = time.monotonic() + 90
    while not any(storage_directory.glob(INTERRUPTED_DIRECTORY)):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the spare has no directory {INTERRUPTED_DIRECTORY} after 90 s")
        time.sleep(0.001)
    # The pause stands for the minutes that this phase takes on a node with 100 GB.
    with cluster.pause_nodes([SPARE_NODE]):
        cluster.start_nodes([FAILED_NODE], "storage", zone_count=ZONE_COUNT)
        wait_until(lambda: not is_spare_in_team(cluster), "the end of the replacement")
    poll_until(lambda: cluster.count_table_bytes(SPARE_NODE) == 0, 40)
    leaked_megabytes = cluster.count_table_bytes(SPARE_NODE) // 10**6
    wait_until(cluster.is_fully_replicated, "full replication")

    cluster.wipe_nodes([FAILED_NODE])
    time.sleep(5)
    is_replicated = poll_until(cluster.is_fully_replicated, 70)
    return Outcome(
        is_replicated,
        f"the spare keeps {leaked_megabytes} MB; 75 s after the next failure, "
        f"fully_replicated={is_replicated}, problems={cluster.get_status()['problems']}",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
