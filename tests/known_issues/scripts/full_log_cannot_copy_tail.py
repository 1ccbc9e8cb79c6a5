"""A recovery must complete while a log disk is full, once the stopped storage nodes have returned.

As in full_logs_never_trimmed, but the log disks have different amounts of free space, and RESTART
(`all`, or `log` for the node with the full disk) restarts before the storage nodes return. With
CONTROL=1, nothing restarts. Each log disk is a sparse 5 GiB ext4 image, so it has the full ballast.
A fixed preallocated file shortens the time to fill it.
"""

import ctypes
import os
import shutil
import subprocess
import time

from harness import Cluster, Outcome, get_error_code, poll_until, run_scenario, run_transaction
from support_logleads import IS_CONTROL, LOG_NODES, start_role_nodes

CLONE_NEWNS = 0x20000
STOPPED_NODES = (7, 8)
FREE_MIB = (100, 130, 160)
KEY_COUNT = int(os.environ.get("KEY_COUNT", 980))
CLEARED_KEYS = [b"%04d" % index + os.urandom(9990) for index in range(KEY_COUNT)]
COMMIT_INTERVAL_SECONDS = 3  # Makes most of the log older than the read window.
HEALING_SECONDS = int(os.environ.get("HEALING_SECONDS", 60))


def run_program(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True)


def check_recovery(cluster: Cluster) -> Outcome:
    start_role_nodes(cluster, range(9))
    cluster.create_database()
    database = cluster.open_database(timeout_seconds=10)
    database[b"probe"] = b"value"
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    for index, free_mib in zip(LOG_NODES, FREE_MIB, strict=False):
        directory = cluster.get_data_directory(index)
        byte_count = shutil.disk_usage(directory).free - (free_mib << 20)
        run_program("fallocate", "--length", byte_count, directory / "preallocated")

    def clear_keys(keys: list[bytes]) -> int:
        return get_error_code(
            lambda: run_transaction(
                database, lambda transaction: list(map(transaction.clear, keys))
            )
        )

    cluster.kill_nodes(STOPPED_NODES)
    for _ in range(100):
        time.sleep(COMMIT_INTERVAL_SECONDS)
        if clear_keys(CLEARED_KEYS):
            break
    if not cluster.count_log_matches("write_awaits_space"):
        raise RuntimeError("the load ended before a log disk was full")
    if not IS_CONTROL:
        indexes = list(cluster.nodes) if os.environ.get("RESTART") == "all" else LOG_NODES[:1]
        cluster.kill_nodes(indexes)
        start_role_nodes(cluster, indexes)
    time.sleep(5)
    start_role_nodes(cluster, STOPPED_NODES)
    has_healed = poll_until(lambda: not clear_keys([b"key"]), HEALING_SECONDS)
    read_code = get_error_code(lambda: database.get(b"probe"))
    figure = (
        f"has_healed={has_healed} within {HEALING_SECONDS} s after all nodes returned; "
        f"read error code {read_code}; problems {cluster.get_status().get('problems')}"
    )
    if not has_healed:
        cluster.start_nodes([9], "log")
        figure += (
            f"; healed by a spare log node: {poll_until(lambda: not clear_keys([b'key']), 20)}"
        )
    return Outcome(has_healed and read_code == 0, figure)


def reproduce_defect(cluster: Cluster) -> Outcome:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    run_program("mount", "--make-rprivate", "/")
    mount_points = []
    try:
        for index in LOG_NODES:
            image, directory = (
                cluster.directory / f"image-{index}",
                cluster.get_data_directory(index),
            )
            directory.mkdir()
            run_program("truncate", "--size", "5G", image)
            run_program("mkfs.ext4", "-q", "-m", 0, "-J", "size=16", "-N", 8192, image)
            run_program("mount", "-o", "loop", image, directory)
            mount_points.append(directory)
            (directory / "lost+found").rmdir()
        return check_recovery(cluster)
    finally:
        cluster.kill_processes()
        for directory in mount_points:
            run_program("umount", "--lazy", directory)


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
