"""Rows with deterministic content, and measurements of a storage node's files."""

import contextlib
import hashlib
from pathlib import Path
from typing import Any, NamedTuple

import fdb
from harness import Cluster, run_transaction

TRANSACTION_BYTES = 2_000_000


class RowSet(NamedTuple):
    """Each value has `random_bytes` that do not compress, followed by `padding_bytes` that do."""

    row_count: int
    random_bytes: int
    padding_bytes: int = 0
    key_prefix: bytes = b"row"

    def make_key(self, row_index: int) -> bytes:
        return self.key_prefix + b"%08d" % row_index

    def make_value(self, row_index: int) -> bytes:
        digest = hashlib.shake_128(b"%d" % row_index).digest(self.random_bytes)
        return digest + b" " * self.padding_bytes

    def list_batches(self) -> list[range]:
        row_bytes = len(self.make_key(0)) + self.random_bytes + self.padding_bytes
        step = TRANSACTION_BYTES // row_bytes
        return [
            range(first, min(first + step, self.row_count))
            for first in range(0, self.row_count, step)
        ]

    def write_batch(self, database: Any, indexes: range) -> None:
        rows = [(self.make_key(index), self.make_value(index)) for index in indexes]

        def set_rows(transaction: Any) -> None:
            for row in rows:
                transaction.options.set_next_write_no_write_conflict_range()
                transaction.set(*row)

        run_transaction(database, set_rows)

    def write_rows(self, database: Any) -> None:
        for indexes in self.list_batches():
            self.write_batch(database, indexes)

    def count_intact_rows(self, database: Any) -> int:
        """Stops at the first batch that cannot be read within the transaction timeout."""
        intact_count = 0
        for indexes in self.list_batches():
            bounds = self.make_key(indexes.start), self.make_key(indexes.stop)
            try:
                rows = run_transaction(
                    database,
                    lambda transaction: list(
                        transaction.get_range(*bounds, streaming_mode=fdb.StreamingMode.want_all)
                    ),
                )
            except fdb.FDBError:
                break
            intact_count += sum(value == self.make_value(int(key[-8:])) for key, value in rows)
        return intact_count


def list_table_paths(cluster: Cluster, index: int) -> list[Path]:
    """Returns the tables of both engines that are outside quarantine."""
    paths = cluster.get_data_directory(index).glob("storage/engine-*/*")
    return [path for path in paths if path.suffix in (".table", ".sst")]


def count_file_bytes(directory: Path) -> int:
    byte_count = 0
    with contextlib.suppress(FileNotFoundError):
        for path in directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_size if path.is_file() else 0
    return byte_count


def flip_bit_in_tables(cluster: Cluster, index: int, needle: bytes) -> int:
    """Damages the first occurrence of `needle` in each table. Returns the count of those tables."""
    table_count = 0
    for path in list_table_paths(cluster, index):
        content = path.read_bytes()
        if (offset := content.find(needle)) >= 0:
            with open(path, "r+b") as table_file:
                table_file.seek(offset)
                table_file.write(bytes([content[offset] ^ 1]))
            table_count += 1
    return table_count


def find_last_event(cluster: Cluster, index: int, event_name: str) -> str:
    lines = (cluster.directory / f"node-{index}.log").read_text(errors="replace").splitlines()
    matches = [line for line in lines if f'"{event_name}"' in line]
    return matches[-1].partition('"message":')[2][:140] if matches else "none"
