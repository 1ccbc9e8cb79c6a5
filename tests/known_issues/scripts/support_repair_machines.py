"""Describes a cluster as machines in availability zones, and summarizes its teams."""

import contextlib
import os
import subprocess
import time
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from harness import BASE_PORT, CIRRUSKV, Cluster, get_error_code, write_random_rows

IS_CONTROL = os.environ.get("CONTROL") == "1"
ALL_ROLES = "stateless,log,storage"
DISK_FULL = 10000


class NodeSpecification(NamedTuple):
    zone: str
    availability_zone: str = ""
    roles: str = ALL_ROLES


def start_node(
    cluster: Cluster,
    index: int,
    specification: NodeSpecification,
    environment: Mapping[str, str] | None = None,
) -> None:
    command = [CIRRUSKV, "server", "--listen", cluster.get_address(index)]
    command += ["--roles", specification.roles, "--zone", specification.zone]
    command += ["--memory", f"{cluster.memory_mib}MiB"]
    command += ["--data-directory", cluster.get_data_directory(index)]
    if specification.availability_zone:
        command += ["--availability-zone", specification.availability_zone]
    with open(cluster.directory / f"node-{index}.log", "a") as log_file:
        cluster.nodes[index] = cluster.start_process(
            *command,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            env={**os.environ, **(environment or {})},
        )


def get_index(address: str) -> int:
    return int(address.rpartition(":")[2]) - BASE_PORT


def list_teams(status: Any) -> dict[int, list[int]]:
    """Maps each team id to the node indexes of its members."""
    return {
        team["id"]: [get_index(member["address"]) for member in team["members"]]
        for team in status.get("teams") or []
    }


def describe_teams(status: Any) -> str:
    """Marks a member that is down with `!`, a drained one with `~`, and a joiner with `+`."""
    nodes = {
        node["address"]: node for node in sorted(status.get("nodes", []), key=lambda n: n["alive"])
    }

    def describe_member(member: Any) -> str:
        node = nodes.get(member["address"], {})
        marks = (
            "!" * (not node.get("alive"))
            + "~" * bool(node.get("drained"))
            + "+" * (not member["ready"])
        )
        location = f"{node.get('availability_zone') or '-'}/{node.get('zone')}"
        return f"{location}:{get_index(member['address'])}{marks}"

    return " ".join(
        f"team {team['id']} ({team['shard_count']}+{team['incoming_shard_count']} shards) "
        f"[{' '.join(map(describe_member, team['members']))}]"
        for team in status.get("teams") or []
    )


def wait_for_stable_replication(
    cluster: Cluster, duration_seconds: float = 5, timeout_seconds: float = 120
) -> Any:
    """Returns a status that was fully replicated with the same teams for `duration_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    begin_time, teams = time.monotonic(), None
    while time.monotonic() < deadline:
        status = cluster.get_status()
        is_moving = any(team["incoming_shard_count"] for team in status.get("teams") or [])
        if not status.get("fully_replicated") or is_moving or list_teams(status) != teams:
            begin_time, teams = time.monotonic(), list_teams(status)
        elif time.monotonic() - begin_time >= duration_seconds:
            return status
        time.sleep(0.3)
    raise TimeoutError(
        f"expected full replication, got {describe_teams(status)} {status.get('problems')}"
    )


def fill_tenants(
    cluster: Cluster, database: Any, tenant_count: int, row_count: int, value_bytes: int = 1000
) -> list[str]:
    """Creates `tenant_count` tenants with `row_count` rows each, and returns their names."""
    names = [f"tenant-{index}" for index in range(tenant_count)]
    cluster.run_command("tenant", "create", *names)
    for name in names:
        tenant = database.open_tenant(name.encode())
        for first_row in range(0, row_count, 500):
            keys = (b"row-%07d" % row for row in range(first_row, min(first_row + 500, row_count)))
            write_random_rows(tenant, keys, value_bytes)
    return names


def count_readable_tenants(database: Any, names: Iterable[str], timeout_seconds: float = 5) -> int:
    transactions = [database.open_tenant(name.encode()).create_transaction() for name in names]
    for transaction in transactions:
        transaction.options.set_timeout(int(timeout_seconds * 1000))
    futures = [transaction.get(b"row-0000000") for transaction in transactions]
    readable_count = 0
    for future in futures:
        with contextlib.suppress(Exception):
            readable_count += future.wait() is not None
    return readable_count


def count_refused_tenants(database: Any, names: Iterable[str], value_bytes: int = 1000) -> int:
    """Inserts one row into each tenant, and counts the commits that fail with `disk_full`."""
    key = b"probe-%d" % time.time_ns()
    error_codes = [
        get_error_code(
            lambda: write_random_rows(database.open_tenant(name.encode()), [key], value_bytes)
        )
        for name in names
    ]
    return error_codes.count(DISK_FULL)
