"""After its own rows have exhausted a user quota, point clears of the older half free no space.

A batch of newer rows waits for space, and only large range clears are applied before it.
With CONTROL=1, one range clear covers the same rows.
"""

import itertools
import os
import shutil
import time

from harness import Cluster, Outcome, get_error_code, poll_until, run_scenario, write_random_rows
from support_stress import mount_small_disks

LIMITED_NODES = range(3)
DISK_MIB = 600
RECLAIM_SECONDS = 30


def reproduce_defect(cluster: Cluster) -> Outcome:
    environment = {"LD_PRELOAD": cluster.build_shim("user_quota_shim")}
    with mount_small_disks(cluster, LIMITED_NODES, DISK_MIB):
        cluster.start_nodes(LIMITED_NODES, environment=environment)
        cluster.create_database()
        database = cluster.open_database(10)
        last_commit_time, last_commit_index = time.monotonic(), 0
        for commit_index in itertools.count():
            keys = [b"%06d/%d" % (commit_index, row) for row in range(5)]
            if get_error_code(lambda keys=keys: write_random_rows(database, keys, 100_000)) == 0:
                last_commit_time, last_commit_index = time.monotonic(), commit_index
            elif time.monotonic() - last_commit_time > 15:
                break
            time.sleep(0.05)
        transaction = database.create_transaction()
        if os.environ.get("CONTROL"):
            transaction.clear_range(b"", b"%06d" % (last_commit_index // 2))
        else:
            for commit_index, row in itertools.product(range(last_commit_index // 2), range(5)):
                transaction.clear(b"%06d/%d" % (commit_index, row))
        clear_code = get_error_code(transaction.commit().wait)
        can_grow = poll_until(
            lambda: not get_error_code(lambda: database.set(b"key", b"")), RECLAIM_SECONDS
        )
        read_code = get_error_code(lambda: database.get(b"key"))
        directories = list(map(cluster.get_data_directory, LIMITED_NODES))
        return Outcome(
            clear_code == 0 and read_code == 0 and can_grow,
            f"{clear_code=}; within {RECLAIM_SECONDS} s {can_grow=}; {read_code=}; used MiB "
            f"{[shutil.disk_usage(path).used >> 20 for path in directories]} of {DISK_MIB}",
        )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
