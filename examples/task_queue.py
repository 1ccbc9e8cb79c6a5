"""A first-in, first-out queue that delivers each item once.

An item's key is its commit's versionstamp, so producers read nothing and never conflict.
Consumers conflict on the head, and the retry loop resolves that.
"""

import struct
from typing import Any

import fdb

fdb.api_version(730)


class TaskQueue:
    """Each method takes a database, a tenant, or a transaction that it then joins."""

    def __init__(self, name: str) -> None:
        self._items = fdb.Subspace(("queue", name, "item"))
        self._push_count_key = fdb.tuple.pack(("queue", name, "push_count"))

    @fdb.transactional
    def push_items(self, tr: Any, *items: bytes) -> None:
        """Appends `items` in order. Call it once per transaction."""
        for index, item in enumerate(items):
            stamp = fdb.tuple.Versionstamp(user_version=index)
            tr.set_versionstamped_key(self._items.pack_with_versionstamp((stamp,)), item)
        tr.add(self._push_count_key, struct.pack("<q", len(items)))

    @fdb.transactional
    def pop_item(self, tr: Any) -> bytes | None:
        """Removes and returns the oldest item, or None if the queue is empty."""
        items = self._items.range()
        for key, item in tr.get_range(items.start, items.stop, limit=1):
            del tr[key]
            return bytes(item)
        return None

    def wait_for_item(self, database: Any) -> bytes:
        """Like pop_item, but sleeps on a watch while the queue is empty."""
        while True:
            item, watch = self._pop_item_or_watch(database)
            if item is not None:
                return bytes(item)
            watch.wait()

    @fdb.transactional
    def _pop_item_or_watch(self, tr: Any) -> tuple[bytes | None, Any]:
        item = self.pop_item(tr)
        return item, tr.watch(self._push_count_key) if item is None else None


if __name__ == "__main__":
    database = fdb.open()
    queue = TaskQueue("example")
    queue.push_items(database, b"first", b"second")
    print(queue.wait_for_item(database), queue.wait_for_item(database))
