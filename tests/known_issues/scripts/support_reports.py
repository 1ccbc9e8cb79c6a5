"""Shared code of the scripts that recreate public reports on backups, feeds, expiry and queues."""

import json
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from harness import Cluster, fdb, run_transaction, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
FEED_POSITION_TRIMMED = 10502

Rows = dict[bytes, bytes]
Change = tuple[bytes, tuple[str, bytes, bytes]]  # The position, and (operation, key, value).


def start_combined_nodes(cluster: Cluster, environment: Mapping[str, str] | None = None) -> Any:
    """Creates a database on `replica_count` nodes that accept all roles, and opens it."""
    cluster.start_nodes(range(cluster.replica_count), environment=environment)
    cluster.create_database()
    return cluster.open_database(timeout_seconds=30)


def create_second_cluster(cluster: Cluster, index: int) -> Path:
    """Creates an independent cluster on node `index`. Returns its cluster file."""
    cluster_file = cluster.directory / f"cluster-{index}.cluster"
    cluster.write_cluster_file(cluster_file, [index])
    cluster.start_nodes([index], environment={"FDB_CLUSTER_FILE": str(cluster_file)})
    arguments = ("create", "--replicas", 1, "-C", cluster_file)
    wait_until(lambda: cluster.try_command(*arguments).returncode == 0, "the second `create`")
    return cluster_file


def create_tenant(cluster: Cluster, database: Any, name: str) -> Any:
    cluster.run_command("tenant", "create", name)
    return database.open_tenant(name.encode())


def get_read_version(tenant: Any) -> int:
    return int(run_transaction(tenant, lambda transaction: transaction.get_read_version().wait()))


def read_rows(tenant: Any, begin_key: bytes = b"", end_key: bytes = b"\xff") -> Rows:
    """Reads the range in several transactions, so the result is not a snapshot."""
    rows: Rows = {}

    def read_page(transaction: Any) -> list[Any]:
        return list(transaction.get_range(begin_key, end_key, limit=2000))

    while page := run_transaction(tenant, read_page):
        rows.update((row.key, row.value) for row in page)
        begin_key = page[-1].key + b"\0"
    return rows


def count_differences(actual: Rows, expected: Rows) -> int:
    return sum(actual.get(key) != expected.get(key) for key in actual.keys() | expected.keys())


def set_transaction_key(transaction: Any, name: str, value: int) -> None:
    transaction[b"\xff\xff/transaction/" + name.encode()] = b"%d" % value


def write_rows(tenant: Any, rows: Rows, ttl_ms: int = 0) -> None:
    """Commits `rows` in transactions of 500."""

    def set_batch(transaction: Any) -> None:
        if ttl_ms:
            set_transaction_key(transaction, "ttl_ms", ttl_ms)
        for key, value in batch:
            transaction[key] = value

    items = list(rows.items())
    for index in range(0, len(items), 500):
        batch = items[index : index + 500]
        run_transaction(tenant, set_batch)


def decode_version(position: bytes) -> int:
    return int.from_bytes(position[:8], "big")


def read_changes(transaction: Any, feed_name: str, begin_position: bytes) -> list[Change]:
    prefix = b"\xff\xff/changes/%s/" % feed_name.encode()
    rows = transaction.snapshot.get_range(prefix + begin_position, prefix + b"\xff", limit=1000)
    return [(row.key[len(prefix) :], fdb.tuple.unpack(row.value)) for row in rows]


def get_backup_status(cluster: Cluster) -> Any:
    return json.loads(cluster.try_command("backup", "status", "--json").stdout or "{}")


def wait_for_backup(cluster: Cluster, version: int) -> None:
    def is_restorable() -> bool:
        return (get_backup_status(cluster).get("latest_version") or 0) >= version

    wait_until(is_restorable, f"a window that reaches version {version}", 60)
