"""Shared code of the scenarios for logs, recoveries and coordinators."""

import os
import time

from harness import BASE_PORT, Cluster

IS_CONTROL = os.environ.get("CONTROL") == "1"


def find_nodes_with_role(cluster: Cluster, role: str) -> list[int]:
    """Returns the sorted indexes of the nodes for which `status` lists `role`."""
    return sorted(
        int(node["address"].rpartition(":")[2]) - BASE_PORT
        for node in cluster.get_status().get("nodes", [])
        if role in node["roles"]
    )


def read_value(cluster: Cluster, key: str, timeout_seconds: float) -> str | None:
    """Returns the shell's output for `key`, or None if no read succeeds in `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        result = cluster.try_statements(f"get {key}", timeout_seconds=5)
        if result.returncode == 0:
            return result.stdout.strip()
        time.sleep(0.2)
    return None
