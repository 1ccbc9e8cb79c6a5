"""Shared code of the scripts that recreate public reports on backups, feeds, expiry and queues."""

import os
from typing import Any

from harness import run_transaction

IS_CONTROL = os.environ.get("CONTROL") == "1"

Rows = dict[bytes, bytes]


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
