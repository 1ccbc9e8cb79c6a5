"""After a user quota is exhausted, the deletion of a feed that holds most of it must free space.

Trigger: overwrites record 250 MB in a feed, and rows outside the feed then exhaust the quota. A
batch of those rows waits for space, and `feed delete` reaches the disk only after that batch.
With CONTROL=1, the 250 MB are ordinary rows, which a range clear removes. Needs root.
"""

import itertools
import os
import shutil
import time

from harness import Cluster, Outcome, get_error_code, poll_until, run_scenario, write_random_rows
from support_stress import mount_small_disks

IS_CONTROL = bool(os.environ.get("CONTROL"))
STORAGE_NODES = range(3, 6)
DISK_MIB = 400
RECLAIM_SECONDS = 45


def reproduce_defect(cluster: Cluster) -> Outcome:
    environment = {"LD_PRELOAD": cluster.build_shim("user_quota_shim")}
    with mount_small_disks(cluster, STORAGE_NODES, DISK_MIB):
        cluster.start_nodes(range(3), "stateless,log")
        cluster.start_nodes(STORAGE_NODES, "storage", environment=environment)
        cluster.create_database()
        database = cluster.open_database(10)
        directories = list(map(cluster.get_data_directory, STORAGE_NODES))

        def list_used_mib() -> list[int]:
            return [shutil.disk_usage(path).used >> 20 for path in directories]

        if not IS_CONTROL:
            cluster.run_command("feed", "create", "default", "audit", "--prefix", "old/")
        for commit_index in range(250):
            prefix = b"old/%06d" % (commit_index if IS_CONTROL else 0)
            write_random_rows(database, [prefix + b"/%d" % row for row in range(10)], 100_000)
            time.sleep(0.03)
        time.sleep(8)
        last_commit_time = time.monotonic()
        for commit_index in itertools.count():
            keys = [b"new/%06d/%d" % (commit_index, row) for row in range(5)]
            if get_error_code(lambda keys=keys: write_random_rows(database, keys, 100_000)) == 0:
                last_commit_time = time.monotonic()
            elif time.monotonic() - last_commit_time > 5:
                break
            time.sleep(0.05)
        used_mib_before = list_used_mib()
        if IS_CONTROL:
            database.clear_range(b"old/", b"old0")
        else:
            cluster.run_command("feed", "delete", "default", "audit")
        can_grow = poll_until(
            lambda: not get_error_code(lambda: database.set(b"key", b"")), RECLAIM_SECONDS
        )
        write_code = get_error_code(lambda: database.set(b"key2", b""))
        return Outcome(
            can_grow,
            f"within {RECLAIM_SECONDS} s of the deletion {can_grow=}, {write_code=}; used MiB of "
            f"{DISK_MIB}: {used_mib_before} before, {list_used_mib()} after",
        )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
