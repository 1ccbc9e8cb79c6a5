"""Gives nodes file systems of their own, in a private mount namespace. Requires root."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator, Mapping
from typing import Any

from harness import Cluster
from support_repair_machines import (
    NodeSpecification,
    count_refused_tenants,
    fill_tenants,
    start_node,
    wait_for_stable_replication,
)

CLONE_NEWNS = 0x20000
INITIAL_DISK_MIB = 1000


@contextlib.contextmanager
def mount_disks(cluster: Cluster, sizes_mib: Mapping[int, int]) -> Iterator[None]:
    """Mounts a tmpfs at the data directory of each node index in `sizes_mib`.
    Requires: the process has not opened a database, and so has one thread."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(
            ctypes.get_errno(), f"unshare(CLONE_NEWNS): {os.strerror(ctypes.get_errno())}"
        )
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with contextlib.ExitStack() as cleanup:
        for index, size_mib in sizes_mib.items():
            directory = cluster.get_data_directory(index)
            directory.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory], check=True
            )
            cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
        cleanup.callback(cluster.kill_processes)
        yield


def start_machines(cluster: Cluster, machine_count: int, has_availability_zones: bool) -> None:
    """Machine `index` runs the storage node `machine_count + index`, and node `index` for all other
    roles. It is in the availability zone `az-<index % 3>`."""
    for index in range(machine_count):
        location = f"machine-{index}", f"az-{index % 3}" if has_availability_zones else ""
        start_node(cluster, index, NodeSpecification(*location, "stateless,log"))
        start_node(cluster, machine_count + index, NodeSpecification(*location, "storage"))


def list_disk_percentages(status: Any) -> list[int]:
    """Returns the used share of the disk of each live storage node."""
    return [
        round(100 - 100 * node["disk_available_bytes"] / node["disk_total_bytes"])
        for node in status["nodes"]
        if node["alive"] and node.get("storage")
    ]


def create_loaded_cluster(
    cluster: Cluster, machine_count: int, has_availability_zones: bool, disk_mib: int = 280
) -> tuple[Any, list[str], Any]:
    """Stores about 70 MiB on each team, and then shrinks the disks to `disk_mib`, so that the load
    itself triggers nothing. Returns the database, the tenant names and a status without problems.
    Requires: mount_disks() for the storage nodes."""
    start_machines(cluster, machine_count, has_availability_zones)
    cluster.create_database()
    database = cluster.open_database()
    names = fill_tenants(
        cluster, database, 8 * machine_count // 3, row_count=2200, value_bytes=4000
    )
    wait_for_stable_replication(cluster, duration_seconds=15)
    for index in range(machine_count, 2 * machine_count):
        directory = cluster.get_data_directory(index)
        subprocess.run(["mount", "-o", f"remount,size={disk_mib}m", directory], check=True)
    status = wait_for_stable_replication(cluster, duration_seconds=5, timeout_seconds=20)
    if status["problems"] or count_refused_tenants(database, names):
        raise RuntimeError(f"expected a healthy cluster, got {status['problems']}")
    return database, names, status
