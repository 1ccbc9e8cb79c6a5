"""Shared code of the scenarios for log files, volumes and power loss."""

import contextlib
import os
import shutil
import struct
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from harness import Cluster, Outcome

IS_CONTROL = os.environ.get("CONTROL") == "1"
STATELESS_NODES = (0, 1, 2)  # Also the coordinators.
LOG_NODES = (3, 4, 5)
STORAGE_NODES = (6, 7, 8)
FRAME_HEADER = struct.Struct("<QQII")  # tag, checksum, directory_bytes, frame_bytes


class Frame(NamedTuple):
    path: Path
    offset: int
    content: bytes


def start_role_nodes(cluster: Cluster, indexes: Iterable[int], **options) -> None:
    for index in indexes:
        role = (
            "stateless" if index in STATELESS_NODES else "log" if index in LOG_NODES else "storage"
        )
        cluster.start_nodes([index], role, **options)


def exhaust_user_quotas(cluster: Cluster, indexes: tuple[int, ...]) -> None:
    """Creates a database with `key`, and lets another file take the rest of these nodes' quotas.

    With IS_CONTROL, the file takes the rest of a file system of the same size.
    """
    for index in indexes:
        directory = cluster.get_data_directory(index)
        directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", directory], check=True)
    environment = {} if IS_CONTROL else {"LD_PRELOAD": cluster.build_shim("user_quota_shim")}
    start_role_nodes(cluster, indexes, environment=environment)
    start_role_nodes(cluster, set(range(9)) - set(indexes))
    cluster.create_database()
    cluster.try_statements("set key value").check_returncode()
    for index in indexes:
        path = cluster.get_data_directory(index) / "filler"
        with open(path, "wb", buffering=0) as file, contextlib.suppress(OSError):
            while file.write(bytes(1 << 20)) == 1 << 20:
                pass


def unmount_all(cluster: Cluster) -> None:
    """Unmounts everything below the cluster's directory, newest mount first."""
    for line in reversed(Path("/proc/self/mounts").read_text().splitlines()):
        mount_point = line.split()[1]
        if Path(mount_point).is_relative_to(cluster.directory):
            for _ in range(100):
                if subprocess.run(["umount", mount_point], capture_output=True).returncode == 0:
                    break
                time.sleep(0.1)
            else:
                subprocess.run(["umount", "--lazy", mount_point])


def add_cleanup(scenario: Callable[[Cluster], Outcome]) -> Callable[[Cluster], Outcome]:
    """Removes the scenario's mounts, and copies the node logs to $LOG_DIRECTORY if it is set."""

    def run_with_cleanup(cluster: Cluster) -> Outcome:
        try:
            return scenario(cluster)
        finally:
            cluster.kill_nodes(list(cluster.nodes))
            unmount_all(cluster)
            if log_directory := os.environ.get("LOG_DIRECTORY"):
                os.makedirs(log_directory, exist_ok=True)
                for path in cluster.directory.glob("node-*.log"):
                    shutil.copy(path, log_directory)

    return run_with_cleanup
