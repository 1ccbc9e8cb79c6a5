"""Shared steps of the scenarios about shard moves and evacuations."""

import hashlib
from typing import Any

from harness import BASE_PORT, Cluster, run_transaction

ZONE_COUNT = 5
LOG_NODES = range(5)
VALUE_BYTES = 10_000
ROWS_PER_TRANSACTION = 100


def make_key(row_index: int) -> bytes:
    return b"row%08d" % row_index


def make_value(row_index: int) -> bytes:
    return hashlib.shake_128(make_key(row_index)).digest(VALUE_BYTES)


def write_rows(database: Any, row_count: int) -> None:
    for first_index in range(0, row_count, ROWS_PER_TRANSACTION):
        indexes = range(first_index, first_index + ROWS_PER_TRANSACTION)
        rows = [(make_key(index), make_value(index)) for index in indexes]
        run_transaction(database, lambda transaction: [transaction.set(*row) for row in rows])


def get_member_indexes(team: Any) -> list[int]:
    return [int(member["address"].rpartition(":")[2]) - BASE_PORT for member in team["members"]]


def list_teams(cluster: Cluster) -> list[Any]:
    return list(cluster.get_status().get("teams", []))
