"""Sessions that expire, with an index by expiry time for their removal.

A session and its index entry change in one transaction, so they always agree.
"""

import time
from collections.abc import Callable
from typing import Any

import fdb

fdb.api_version(730)


class SessionCache:
    """Each method takes a database, a tenant, or a transaction that it then joins."""

    def __init__(self, lifetime_seconds: float, get_time: Callable[[], float] = time.time) -> None:
        self._lifetime_seconds = lifetime_seconds
        self._get_time = get_time
        self._sessions = fdb.Subspace(("session", "data"))
        self._expiries = fdb.Subspace(("session", "expiry"))

    @fdb.transactional
    def put_session(self, tr: Any, session_id: str, data: bytes) -> None:
        """Stores the session and restarts its lifetime."""
        self.delete_session(tr, session_id)
        expiry_time = float(self._get_time() + self._lifetime_seconds)
        tr[self._sessions[session_id]] = fdb.tuple.pack((expiry_time, data))
        tr[self._expiries[expiry_time][session_id]] = b""

    @fdb.transactional
    def get_session(self, tr: Any, session_id: str) -> bytes | None:
        """Returns the session's data, or None if it is absent or has expired."""
        stored = tr[self._sessions[session_id]]
        if not stored.present():
            return None
        expiry_time, data = fdb.tuple.unpack(stored)
        return bytes(data) if expiry_time > self._get_time() else None

    @fdb.transactional
    def delete_session(self, tr: Any, session_id: str) -> None:
        stored = tr[self._sessions[session_id]]
        if stored.present():
            expiry_time, _ = fdb.tuple.unpack(stored)
            del tr[self._expiries[expiry_time][session_id]]
            del tr[self._sessions[session_id]]

    @fdb.transactional
    def remove_expired_sessions(self, tr: Any, limit: int = 1000) -> int:
        """Deletes up to `limit` expired sessions, and returns their number."""
        end_key = self._expiries[float(self._get_time())].key()
        entries = list(tr.get_range(self._expiries.key(), end_key, limit=limit))
        for key, _ in entries:
            _, session_id = self._expiries.unpack(key)
            del tr[key]
            del tr[self._sessions[session_id]]
        return len(entries)


if __name__ == "__main__":
    database = fdb.open()
    cache = SessionCache(lifetime_seconds=3600)
    cache.put_session(database, "a1b2", b"user=alice")
    print(cache.get_session(database, "a1b2"))
