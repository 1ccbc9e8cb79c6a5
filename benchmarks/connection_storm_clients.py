"""The client processes of connection_storm.py: many database handles of the C library each."""

import ctypes
import itertools
import os
import random
import resource
import threading
import time
from collections.abc import Generator, Iterator
from ctypes import byref, c_int, c_void_p
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

API_VERSION = 730
POLL_SECONDS = 0.025
RESTART_MESSAGE = "restart"


@dataclass
class Statistics:
    """Covers the time since the previous report, except for `connected_count`."""

    # The handles that have committed since the last restart of the cluster.
    connected_count: int = 0
    commit_count: int = 0
    # Of handles that have committed before. It includes unfinished transactions.
    max_latency_seconds: float = 0


class Clients:
    """Each handle has its own connections, and is a generator that yields while it waits."""

    def __init__(self, library_path: Path) -> None:
        self.statistics = Statistics()
        self.connected_keys: set[bytes] = set()
        self.library = ctypes.CDLL(str(library_path))
        for name in ("get", "commit", "on_error"):
            getattr(self.library, f"fdb_transaction_{name}").restype = c_void_p
        check_error(self.library.fdb_select_api_version_impl(API_VERSION, API_VERSION))
        check_error(self.library.fdb_setup_network())

    def start_network(self) -> None:
        threading.Thread(target=self.library.fdb_run_network, daemon=True).start()

    def run_handle(self, key: bytes, interval_seconds: float) -> Iterator[None]:
        database, transaction = c_void_p(), c_void_p()
        check_error(self.library.fdb_create_database(None, byref(database)))
        check_error(self.library.fdb_database_create_transaction(database, byref(transaction)))
        yield  # Every handle exists before the first one connects.
        yield from self.increment_counter(transaction, key, 0)
        self.connected_keys.add(key)
        for count in itertools.count(1):
            start_time = time.monotonic() + random.uniform(0, 2 * interval_seconds)
            while time.monotonic() < start_time:
                yield
            start_time = time.monotonic()
            for _ in self.increment_counter(transaction, key, count):
                yield
                self.statistics.max_latency_seconds = max(
                    self.statistics.max_latency_seconds, time.monotonic() - start_time
                )
            self.statistics.commit_count += 1
            self.connected_keys.add(key)

    def increment_counter(self, transaction: c_void_p, key: bytes, count: int) -> Iterator[None]:
        self.library.fdb_transaction_reset(transaction)
        while error := (yield from self.try_increment(transaction, key, count)):
            future = self.library.fdb_transaction_on_error(transaction, error)
            check_error((yield from self.finish_future(c_void_p(future))))

    def try_increment(
        self, transaction: c_void_p, key: bytes, expected_count: int
    ) -> Generator[None, None, int]:
        """Returns the error code of one attempt."""
        future = c_void_p(self.library.fdb_transaction_get(transaction, key, len(key), 0))
        yield from self.wait_for_future(future)
        is_present, data, size = c_int(), c_void_p(), c_int()
        if (
            self.library.fdb_future_get_value(future, byref(is_present), byref(data), byref(size))
            == 0
        ):
            count = int(ctypes.string_at(data, size.value)) if is_present else 0
            if count != expected_count:
                raise RuntimeError(f"counter {key!r} is {count}, expected {expected_count}")
        if error := (yield from self.finish_future(future)):
            return error
        value = b"%d" % (expected_count + 1)
        self.library.fdb_transaction_set(transaction, key, len(key), value, len(value))
        return (
            yield from self.finish_future(
                c_void_p(self.library.fdb_transaction_commit(transaction))
            )
        )

    def wait_for_future(self, future: c_void_p) -> Iterator[None]:
        while not self.library.fdb_future_is_ready(future):
            yield

    def finish_future(self, future: c_void_p) -> Generator[None, None, int]:
        """Waits for `future`, destroys it and returns its error code."""
        yield from self.wait_for_future(future)
        error: int = self.library.fdb_future_get_error(future)
        self.library.fdb_future_destroy(future)
        return error


def check_error(error: int) -> None:
    if error != 0:
        raise RuntimeError(f"the C library returned error {error}")


def run_clients(
    pipe: Connection,
    library_path: Path,
    environment: dict[str, str],
    handle_count: int,
    interval_seconds: float,
) -> None:
    """Reports when it is ready. The first message starts it, and later ones get its Statistics."""
    # Linux may divide the CPU among sessions, and each node has one of its own.
    os.setsid()
    os.environ.update(environment)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    clients = Clients(library_path)
    handles = [clients.run_handle(b"%d" % index, interval_seconds) for index in range(handle_count)]
    for handle in handles:
        next(handle)
    pipe.send(None)
    pipe.recv()
    clients.start_network()
    while True:
        for handle in handles:
            next(handle)
        if pipe.poll(POLL_SECONDS):
            if pipe.recv() == RESTART_MESSAGE:
                clients.connected_keys.clear()
            clients.statistics.connected_count = len(clients.connected_keys)
            pipe.send(clients.statistics)
            clients.statistics = Statistics()
