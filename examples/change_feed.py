"""A copy of a key prefix that follows the prefix's change feed.

Create the feed first: cirruskv feed create TENANT settings --prefix config/
"""

from typing import Any

import fdb

fdb.api_version(730)

FEED_POSITION_TRIMMED = 10502
PAGE_ROW_COUNT = 1000


class PrefixCopy:
    """`rows` equals the prefix at some version. Writers may use sets, clears and range clears."""

    def __init__(self, database: Any, feed: str, prefix: bytes) -> None:
        self.rows: dict[bytes, bytes] = {}
        self._database = database
        self._prefix = prefix
        self._changes_key = b"\xff\xff/changes/" + feed.encode() + b"/"
        self._head_key = b"\xff\xff/changes_head/" + feed.encode()
        self.rows, self._begin_key = self._read_prefix(database)

    def wait_for_update(self) -> None:
        """Returns once `rows` reflects at least one more commit."""
        try:
            changes = self._wait_for_changes()
        except fdb.FDBError as error:
            if error.code != FEED_POSITION_TRIMMED:
                raise
            self.rows, self._begin_key = self._read_prefix(self._database)
            return
        for position_key, change in changes:
            self._apply_change(*fdb.tuple.unpack(change))
            self._begin_key = position_key + b"\x00"

    def _wait_for_changes(self) -> list[Any]:
        """Reads through the last change, because a full page may end within a transaction."""
        changes: list[Any] = []
        while True:
            begin_key = changes[-1].key + b"\x00" if changes else self._begin_key
            page, watch = self._read_page(self._database, begin_key, should_watch=not changes)
            changes += page
            if watch is not None:
                watch.wait()
            elif len(page) < PAGE_ROW_COUNT:
                return changes

    def _apply_change(self, operation: str, key: bytes, value: bytes) -> None:
        if operation == "set":
            self.rows[key] = value
        elif operation == "clear":
            self.rows.pop(key, None)
        elif operation == "clear_range":
            self.rows = {name: row for name, row in self.rows.items() if not key <= name < value}
        else:
            raise NotImplementedError(f"atomic operation {operation} on key {key!r}")

    @fdb.transactional
    def _read_prefix(self, tr: Any) -> tuple[dict[bytes, bytes], bytes]:
        # get_range_startswith() refuses the empty prefix.
        key_values = (
            tr.get_range_startswith(self._prefix) if self._prefix else tr.get_range(b"", b"\xff")
        )
        rows = {key: value for key, value in key_values}
        next_version = tr.get_read_version().wait() + 1
        return rows, self._changes_key + next_version.to_bytes(8, "big") + bytes(6)

    @fdb.transactional
    def _read_page(self, tr: Any, begin_key: bytes, should_watch: bool) -> tuple[list[Any], Any]:
        end_key = self._changes_key + b"\xff"
        page = list(tr.snapshot.get_range(begin_key, end_key, limit=PAGE_ROW_COUNT))
        return page, tr.watch(self._head_key) if should_watch and not page else None


if __name__ == "__main__":
    database = fdb.open()
    settings = PrefixCopy(database, "settings", b"config/")
    database[b"config/region"] = b"eu"
    settings.wait_for_update()
    print(settings.rows)
