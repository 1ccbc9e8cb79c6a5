"""A team that is down must not stop the writes of a tenant on another team.

A replaced log node returns while one of two teams is down, and a recovery needs it. Its disk is
below the reserve only because of its retired log. With CONTROL=1, both teams keep running.
"""

import os
import shutil
import time

from harness import Cluster, Outcome, poll_until, run_scenario, wait_until, write_random_rows
from support_stress import mount_small_disks

DISK_MIB = 200
FREE_MIB = 15
RETURNING_NODE = 3
REPLACEMENT_NODE = 9
SECOND_TEAM = range(12, 15)
TIMEOUT_SECONDS = 40


def reproduce_defect(cluster: Cluster) -> Outcome:
    with mount_small_disks(cluster, [RETURNING_NODE], DISK_MIB):
        for first_index, role in ((0, "stateless"), (3, "log"), (6, "storage")):
            cluster.start_nodes(range(first_index, first_index + 3), role)
        cluster.create_database()
        database = cluster.open_database()
        for batch in range(35):
            write_random_rows(database, [b"%d/%d" % (batch, row) for row in range(10)], 90_000)
        cluster.kill_nodes([RETURNING_NODE])
        cluster.start_nodes([REPLACEMENT_NODE], "log")
        cluster.start_nodes(SECOND_TEAM, "storage")
        cluster.try_statements("set key value", timeout_seconds=30).check_returncode()
        time.sleep(20)
        wait_until(cluster.is_fully_replicated, "full replication")
        directory = cluster.get_data_directory(RETURNING_NODE)
        filler_bytes = shutil.disk_usage(directory).free - (FREE_MIB << 20)
        with (directory / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, filler_bytes)
        if not os.environ.get("CONTROL"):
            cluster.kill_nodes(SECOND_TEAM)
        cluster.try_statements("set key value; get key").check_returncode()
        cluster.start_nodes([RETURNING_NODE], "log")
        time.sleep(5)
        cluster.kill_nodes([REPLACEMENT_NODE])
        time.sleep(10)
        has_committed = poll_until(
            lambda: cluster.try_statements("set key value", timeout_seconds=5).returncode == 0,
            TIMEOUT_SECONDS,
        )
        problems = cluster.get_status().get("problems")
        return Outcome(has_committed, f"within {TIMEOUT_SECONDS} s {has_committed=}; {problems=}")


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
