"""Settings that change atomically, with a revision that readers can wait on."""

from typing import Any, NamedTuple

import fdb

fdb.api_version(730)


class Config(NamedTuple):
    revision: int
    settings: dict[str, str]


class StaleRevisionError(Exception):
    """The configuration changed after the caller read it."""


class ConfigRegistry:
    """Each method takes a database, a tenant, or a transaction that it then joins."""

    def __init__(self, service: str) -> None:
        self._settings = fdb.Subspace(("config", service, "setting"))
        self._revision_key = fdb.tuple.pack(("config", service, "revision"))

    @fdb.transactional
    def read_config(self, tr: Any) -> Config:
        rows = tr[self._settings.range()]
        settings = {self._settings.unpack(key)[0]: value.decode() for key, value in rows}
        return Config(self._read_revision(tr), settings)

    @fdb.transactional
    def update_config(
        self, tr: Any, changes: dict[str, str | None], expected_revision: int | None = None
    ) -> int:
        """Applies all of `changes`, where None deletes a setting, and returns the new revision."""
        revision = self._read_revision(tr)
        if expected_revision not in (None, revision):
            raise StaleRevisionError(f"expected revision {expected_revision}, found {revision}")
        for name, value in changes.items():
            if value is None:
                del tr[self._settings[name]]
            else:
                tr[self._settings[name]] = value.encode()
        tr[self._revision_key] = fdb.tuple.pack((revision + 1,))
        return revision + 1

    def wait_for_config(self, database: Any, after_revision: int) -> Config:
        """Returns the configuration once its revision exceeds `after_revision`."""
        while (watch := self._watch_revision(database, after_revision)) is not None:
            watch.wait()
        config: Config = self.read_config(database)
        return config

    @fdb.transactional
    def _watch_revision(self, tr: Any, revision: int) -> Any:
        return tr.watch(self._revision_key) if self._read_revision(tr) <= revision else None

    def _read_revision(self, tr: Any) -> int:
        stored = tr[self._revision_key]
        return int(fdb.tuple.unpack(stored)[0]) if stored.present() else 0


if __name__ == "__main__":
    database = fdb.open()
    registry = ConfigRegistry("checkout")
    registry.update_config(database, {"timeout_ms": "250", "region": "eu"})
    print(registry.read_config(database))
