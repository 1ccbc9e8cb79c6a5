"""A queue that delivers each item once, and gets faster with more consumers.

All consumers of a first-in, first-out queue need the same item, so they take turns. This queue
spreads its items over partitions, and each attempt of a consumer begins at a random one. Items
with the same ordering key share a partition and leave in order; other items have no order.
"""

import random
import struct
import zlib
from typing import Any

import fdb
from task_queue import TaskQueue

# An empty partition costs nothing.
PARTITION_COUNT = 2**32


class PartitionedQueue(TaskQueue):
    """Its name must differ from that of every TaskQueue."""

    @fdb.transactional
    def push_items(self, tr: Any, *items: bytes, ordering_key: bytes | None = None) -> None:
        """Adds `items`. Call it once per transaction."""
        for index, item in enumerate(items):
            if ordering_key is None:
                partition = random.randrange(PARTITION_COUNT)
            else:
                partition = zlib.crc32(ordering_key)
            stamp = fdb.tuple.Versionstamp(user_version=index)
            tr.set_versionstamped_key(self._items.pack_with_versionstamp((partition, stamp)), item)
        tr.add(self._push_count_key, struct.pack("<q", len(items)))

    @fdb.transactional
    def pop_item(self, tr: Any) -> bytes | None:
        """Removes and returns the oldest item of some partition, or None if the queue is empty."""
        items = self._items.range()
        start = self._items.pack((random.randrange(PARTITION_COUNT),))
        for begin, end in ((start, items.stop), (items.start, start)):
            for key, item in tr.snapshot.get_range(begin, end, limit=1):
                # Only a consumer that takes the same item conflicts with this transaction.
                tr.add_read_conflict_key(key)
                del tr[key]
                return bytes(item)
        tr.add_read_conflict_range(items.start, items.stop)
        return None


if __name__ == "__main__":
    database = fdb.open()
    queue = PartitionedQueue("orders")
    queue.push_items(database, b"created", b"paid", ordering_key=b"order-17")
    print(queue.wait_for_item(database), queue.wait_for_item(database))
