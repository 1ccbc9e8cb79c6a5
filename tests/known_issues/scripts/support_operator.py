"""Shared functions of the scenarios that exercise operator commands."""

import os
from pathlib import Path
from typing import Any

from harness import BASE_PORT, Cluster, CommandResult

IS_CONTROL = os.environ.get("CONTROL") == "1"


def try_statements(
    cluster: Cluster, cluster_file: Path, statements: str, timeout_seconds: float = 15
) -> CommandResult:
    options = ("-C", cluster_file, "--timeout", timeout_seconds)
    return cluster.try_command("shell", *options, "-e", statements)


def get_node_index(address: str) -> int:
    return int(address.rpartition(":")[2]) - BASE_PORT


def list_role_indexes(status: Any, role: str) -> list[int]:
    """Returns the indexes of the live nodes that run `role`."""
    return sorted(
        get_node_index(node["address"])
        for node in status["nodes"]
        if node["alive"] and role in node["roles"]
    )
