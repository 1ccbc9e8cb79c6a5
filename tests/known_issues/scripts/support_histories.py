"""Shared functions of the scenarios in which a cluster has two histories."""

from collections.abc import Iterable
from pathlib import Path

from harness import Cluster


def make_cluster_file(cluster: Cluster, name: str, contact_indexes: Iterable[int]) -> Path:
    path = cluster.directory / f"{name}.cluster"
    cluster.write_cluster_file(path, contact_indexes)
    return path


def start_machines(cluster: Cluster, indexes: Iterable[int], contact_indexes: list[int]) -> None:
    """Starts each node in its own zone, with its own cluster file."""
    for index in indexes:
        path = make_cluster_file(cluster, f"node-{index}", contact_indexes)
        cluster.start_nodes([index], zone_count=20, environment={"FDB_CLUSTER_FILE": str(path)})
