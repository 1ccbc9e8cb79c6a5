"""A checked ledger workload, and process and mount utilities for stress scenarios."""

import contextlib
import errno
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import Cluster

UNKNOWN_OUTCOME_CODES = {1022, 1025, 1031, 2017, 10300, 10310}


def list_exited_nodes(cluster: Cluster) -> dict[int, str]:
    """Maps the index of each exited node to its exit code and last log line."""
    exited_nodes = {}
    for index, process in cluster.nodes.items():
        if process.poll() is not None:
            lines = (
                (cluster.directory / f"node-{index}.log").read_text(errors="replace").splitlines()
            )
            exited_nodes[index] = f"exit code {process.returncode}: {' '.join(lines[-1:])[-300:]}"
    return exited_nodes


@contextlib.contextmanager
def mount_small_disks(cluster: Cluster, indexes: Any, size_mib: int) -> Iterator[None]:
    """Mounts a tmpfs of `size_mib` at each node's data directory."""
    directories = []
    try:
        for index in indexes:
            directory = cluster.get_data_directory(index)
            directory.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory], check=True
            )
            directories.append(directory)
        yield
    finally:
        cluster.kill_processes()
        for directory in directories:
            subprocess.run(["umount", directory])


def fill_disk(path: Path) -> None:
    """Appends to `path` until its file system has no free byte. Requires: a small disk."""
    if not path.parent.is_mount():
        raise ValueError(f"{path.parent} is not a mount point")
    with open(path, "ab", buffering=0) as file:
        try:
            free_bytes = shutil.disk_usage(path.parent).free
            os.posix_fallocate(file.fileno(), 0, max(1, free_bytes - (8 << 20)))
            while True:
                file.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


@contextlib.contextmanager
def mount_ext4_images(cluster: Cluster, indexes: Any, size_mib: int) -> Iterator[None]:
    """Mounts a sparse ext4 image of `size_mib`, without reserved blocks, at each data directory."""
    directories = []
    try:
        for index in indexes:
            directory = cluster.get_data_directory(index)
            directory.mkdir()
            image = directory.with_suffix(".image")
            with open(image, "wb") as file:
                file.truncate(size_mib << 20)
            options = ["-q", "-m", "0", "-T", "largefile", "-J", "size=16"]
            subprocess.run(["mkfs.ext4", *options, image], check=True)
            subprocess.run(["mount", "-o", "loop", image, directory], check=True)
            directories.append(directory)
            (directory / "lost+found").rmdir()
        yield
    finally:
        cluster.kill_processes()
        for directory in directories:
            subprocess.run(["umount", directory])
