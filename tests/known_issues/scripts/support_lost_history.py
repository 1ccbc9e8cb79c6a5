"""Shared steps of the scenarios in which old disks lose commits that other disks still hold."""

import time
from collections.abc import Iterable

from harness import Cluster
from support_operator import get_node_index, start_machines

LOG_NODES = (0, 1, 2, 3, 4)  # Also the stateless nodes and the coordinators.
STORAGE_NODES = (5, 6, 7)
TWO_TEAM_STORAGE_NODES = (5, 6, 7, 8, 9, 10)


def start_nodes(cluster: Cluster, indexes: Iterable[int]) -> None:
    for index in indexes:
        start_machines(cluster, [index], "stateless,log" if index in LOG_NODES else "storage")


def create_database(cluster: Cluster, storage_indexes: tuple[int, ...]) -> None:
    cluster.write_cluster_file(cluster.cluster_file, LOG_NODES)
    start_nodes(cluster, storage_indexes + LOG_NODES)
    time.sleep(2)
    cluster.create_database()


def list_teams(cluster: Cluster) -> list[list[int]]:
    return [
        [get_node_index(member["address"]) for member in team["members"]]
        for team in cluster.get_status()["teams"]
    ]
