"""Helpers for the scripts on backups, restores and tenant copies."""

import datetime
import json
import os
from typing import Any

from harness import Cluster, run_transaction

IS_CONTROL = os.environ.get("CONTROL") == "1"


def get_backup_url(cluster: Cluster, name: str = "backup") -> str:
    return f"file://{cluster.directory / name}"


def get_backup_status(cluster: Cluster) -> Any:
    return json.loads(cluster.try_command("backup", "status", "--json").stdout or "{}")


def format_time(unix_seconds: float) -> str:
    return datetime.datetime.fromtimestamp(unix_seconds, datetime.UTC).isoformat()


def read_rows(tenant: Any) -> dict[bytes, bytes]:
    rows: dict[bytes, bytes] = {}
    begin = b""
    while page := run_transaction(
        tenant, lambda transaction: list(transaction.get_range(begin, b"\xff", limit=100))
    ):
        rows.update((row.key, row.value) for row in page)
        begin = page[-1].key + b"\0"
    return rows


def write_row(tenant: Any, key: bytes, value: bytes) -> None:
    run_transaction(tenant, lambda transaction: transaction.set(key, value))
