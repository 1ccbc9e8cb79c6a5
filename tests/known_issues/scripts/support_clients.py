"""Shared code of the client library scripts."""

import os

from harness import Cluster

IS_CONTROL = os.environ.get("CONTROL") == "1"


def start_database(cluster: Cluster, node_count: int = 3) -> None:
    cluster.start_nodes(range(node_count), zone_count=node_count)
    cluster.create_database()
