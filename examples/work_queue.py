"""A queue for many consumers, with visibility timeouts and blocking waits.

A received item returns to the queue unless its consumer acknowledges it in time. Items are ordered
by the clocks of the clients, and consumers skip the items that others are receiving.
"""

import time
import uuid
from typing import Any, NamedTuple

import fdb

fdb.api_version(730)

# A read waits up to this long, so its range includes the items that are pushed meanwhile.
WAIT_MILLISECONDS = 5000


class Delivery(NamedTuple):
    item: bytes
    receipt: bytes


class WorkQueue:
    """Each method takes a database or a tenant. All but wait_for_item also join a transaction."""

    def __init__(self, name: str, visibility_timeout_seconds: float = 30) -> None:
        self._items = fdb.Subspace(("work_queue", name))
        self._hidden_milliseconds = WAIT_MILLISECONDS + int(visibility_timeout_seconds * 1000)

    @fdb.transactional
    def push_items(self, tr: Any, *items: bytes) -> None:
        for item in items:
            tr[self._make_key(0)] = item

    @fdb.transactional
    def receive_item(self, tr: Any, should_wait: bool = False) -> Delivery | None:
        """Hides the oldest unclaimed item for the visibility timeout, and returns it."""
        tr[b"\xff\xff/transaction/skip_claimed"] = b"1"
        if should_wait:
            tr[b"\xff\xff/transaction/claim_wait_ms"] = b"%d" % WAIT_MILLISECONDS
        end_key = self._make_key(WAIT_MILLISECONDS - 1)
        rows = list(tr.snapshot.get_range(self._items.key(), end_key, limit=1))
        tr[b"\xff\xff/transaction/skip_claimed"] = b"0"
        tr[b"\xff\xff/transaction/claim_wait_ms"] = b"0"
        for key, item in rows:
            receipt = self._make_key(self._hidden_milliseconds)
            del tr[key]
            tr[receipt] = item
            return Delivery(bytes(item), receipt)
        return None

    def wait_for_item(self, database: Any) -> Delivery:
        while True:
            delivery: Delivery | None = self.receive_item(database, should_wait=True)
            if delivery is not None:
                return delivery

    @fdb.transactional
    def acknowledge_item(self, tr: Any, delivery: Delivery) -> bool:
        """Removes the item. Returns False if it has been received again since."""
        is_present: bool = tr[delivery.receipt].present()
        del tr[delivery.receipt]
        return is_present

    def _make_key(self, delay_milliseconds: int) -> bytes:
        milliseconds = time.time_ns() // 1_000_000 + delay_milliseconds
        return bytes(self._items.pack((milliseconds, uuid.uuid4())))


if __name__ == "__main__":
    database = fdb.open()
    queue = WorkQueue("example")
    queue.push_items(database, b"resize image 7")
    delivery = queue.wait_for_item(database)
    print(delivery.item, queue.acknowledge_item(database, delivery))
