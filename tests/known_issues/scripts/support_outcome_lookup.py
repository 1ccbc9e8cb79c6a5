"""Loses the replies to the commits of several clients, so that each looks up its outcome."""

from harness import BASE_PORT, Cluster

CLIENT_COUNT = 24


def find_role_indexes(cluster: Cluster, role: str) -> list[int]:
    nodes = (node for node in cluster.get_status()["nodes"] if role in node["roles"])
    return [int(node["address"].rpartition(":")[2]) - BASE_PORT for node in nodes]
