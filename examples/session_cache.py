"""Sessions that the cluster removes once they have not been renewed for their lifetime."""

from typing import Any

import fdb

fdb.api_version(730)

TIME_TO_LIVE_KEY = b"\xff\xff/transaction/ttl_ms"
REMAINING_TIME_PREFIX = b"\xff\xff/ttl_ms/"


class SessionCache:
    """Each method takes a database, a tenant, or a transaction that it then joins."""

    def __init__(self, lifetime_seconds: float) -> None:
        self._lifetime_milliseconds = round(lifetime_seconds * 1000)
        self._sessions = fdb.Subspace(("session",))

    @fdb.transactional
    def put_session(self, tr: Any, session_id: str, data: bytes) -> None:
        """Stores the session and restarts its lifetime, without a read."""
        tr[TIME_TO_LIVE_KEY] = b"%d" % self._lifetime_milliseconds
        tr[self._sessions[session_id]] = data
        tr[TIME_TO_LIVE_KEY] = b"0"  # The caller's later sets must not expire.

    @fdb.transactional
    def get_session(self, tr: Any, session_id: str) -> bytes | None:
        stored = tr[self._sessions[session_id]]
        return bytes(stored) if stored.present() else None

    @fdb.transactional
    def get_remaining_seconds(self, tr: Any, session_id: str) -> float | None:
        milliseconds = tr[REMAINING_TIME_PREFIX + self._sessions[session_id].key()]
        return int(bytes(milliseconds)) / 1000 if milliseconds.present() else None

    @fdb.transactional
    def delete_session(self, tr: Any, session_id: str) -> None:
        del tr[self._sessions[session_id]]


if __name__ == "__main__":
    database = fdb.open()
    cache = SessionCache(lifetime_seconds=3600)
    cache.put_session(database, "a1b2", b"user=alice")
    print(cache.get_session(database, "a1b2"), cache.get_remaining_seconds(database, "a1b2"))
