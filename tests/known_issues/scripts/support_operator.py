"""Shared functions of the scenarios that exercise operator commands."""

import json
import os
import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness import BASE_PORT, Cluster, CommandResult, poll_until, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"


def get_node_cluster_file(cluster: Cluster, index: int) -> Path:
    return cluster.directory / f"node-{index}.cluster"


def start_machines(
    cluster: Cluster, indexes: Iterable[int], roles: str = "stateless,log,storage"
) -> None:
    """Starts each node in its own zone, with its own copy of the cluster file."""
    for index in indexes:
        path = get_node_cluster_file(cluster, index)
        if not path.exists():
            shutil.copy(cluster.cluster_file, path)
        environment = {"FDB_CLUSTER_FILE": str(path)}
        cluster.start_nodes([index], roles, zone_count=100, environment=environment)


def get_status(cluster: Cluster, cluster_file: Path) -> Any:
    return json.loads(cluster.try_command("status", "--json", "-C", cluster_file).stdout or "{}")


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


def list_exited_indexes(cluster: Cluster) -> list[int]:
    return sorted(index for index, process in cluster.nodes.items() if process.poll() is not None)


def cause_recoveries(cluster: Cluster, recovery_count: int) -> None:
    """Alternates the resolver count, which causes one recovery for each change."""
    for index in range(recovery_count):
        generation = cluster.get_status()["generation"]
        cluster.run_command("configure", "--resolvers", 2 - index % 2)
        wait_until(
            lambda: (cluster.get_status().get("generation") or 0) > generation, "a new generation"
        )


def can_read_value(cluster: Cluster, key: str, expected_value: str, timeout_seconds: float) -> bool:
    def is_value_expected() -> bool:
        result = cluster.try_statements(f"get {key}", timeout_seconds=5)
        return result.stdout.strip() == expected_value

    return poll_until(is_value_expected, timeout_seconds)


def describe_problems(cluster: Cluster, max_length: int = 280) -> str:
    return "; ".join(cluster.get_status().get("problems", []))[:max_length]
