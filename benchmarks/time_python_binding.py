#!/usr/bin/env python3
"""Times FoundationDB's Python binding on the libfdb_c.so that LD_LIBRARY_PATH selects.

It runs small transactions, and then single transactions of n and 10n operations. It overwrites the
keys that start with "timing/".
"""

import argparse
import struct
import time
from collections.abc import Callable
from typing import Any

import fdb

fdb.api_version(730)

BEGIN_KEY = b"timing/"
END_KEY = b"timing0"
VALUE = b"v" * 100
ONE = struct.pack("<q", 1)

# The binding has no type annotations.
Transaction = Any


def make_key(index: int) -> bytes:
    return b"%s%08d" % (BEGIN_KEY, index)


def read_key(transaction: Transaction, index: int) -> None:
    assert transaction[make_key(index)] == VALUE


def read_range(transaction: Transaction, index: int) -> None:
    assert len(list(transaction.get_range(make_key(index), END_KEY, limit=10))) == 10


def rewrite_key(transaction: Transaction, index: int) -> None:
    transaction[make_key(index)] = transaction[make_key(index)].value


def increment_and_read_counter(transaction: Transaction, count: int) -> None:
    for index in range(count):
        transaction.add(BEGIN_KEY, ONE)
        assert transaction[BEGIN_KEY] == struct.pack("<q", index + 1)


def increment_counter(transaction: Transaction, count: int) -> None:
    for _ in range(count):
        transaction.add(BEGIN_KEY, ONE)


def append_to_key(transaction: Transaction, count: int) -> None:
    for _ in range(count):
        transaction.append_if_fits(BEGIN_KEY, b"0123456789")


def drain_queue(transaction: Transaction, count: int) -> None:
    for index in range(count):
        (row,) = transaction.get_range(BEGIN_KEY, END_KEY, limit=1)
        assert row.key == make_key(index)
        del transaction[row.key]


def pipeline_range_reads(transaction: Transaction, count: int) -> None:
    results = []
    for index in range(count):
        transaction[make_key(index)] = b""
        results.append(transaction.get_range(make_key(index), END_KEY, limit=2))
    for index, rows in enumerate(results):
        assert [row.key for row in rows] == [make_key(index), make_key(index + 1)]


def clear_ranges(transaction: Transaction, count: int) -> None:
    for index in range(count):
        transaction.clear_range(make_key(index), make_key(index) + b"~")


def load_keys(transaction: Transaction, count: int) -> None:
    transaction.clear_range(BEGIN_KEY, END_KEY)
    for index in range(count + 10):
        transaction[make_key(index)] = VALUE


def time_transactions(
    database: Any, body: Callable[[Transaction, int], None], arguments: range | list[int]
) -> tuple[float, float]:
    """Returns the wall and CPU seconds per transaction. A last read waits for the storage nodes."""
    run_transaction = fdb.transactional(parameter="transaction")(body)
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    for argument in arguments:
        run_transaction(database, argument)
    database.get_range(BEGIN_KEY, END_KEY, limit=1)
    return (
        (time.perf_counter() - start_time) / len(arguments),
        (time.process_time() - start_cpu_time) / len(arguments),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cluster-file", required=True)
    parser.add_argument("--size", type=int, default=500, help="n")
    arguments = parser.parse_args()
    database = fdb.open(arguments.cluster_file)
    database.options.set_transaction_retry_limit(1)

    time_transactions(database, load_keys, [arguments.size])
    for small_body in (read_key, read_range, rewrite_key):
        wall, cpu = time_transactions(database, small_body, range(arguments.size))
        print(f"{small_body.__name__}: {wall * 1e6:.0f} µs, CPU {cpu * 1e6:.0f} µs")

    for body in (
        increment_counter,
        increment_and_read_counter,
        append_to_key,
        clear_ranges,
        pipeline_range_reads,
        drain_queue,
    ):
        for size in (arguments.size, 10 * arguments.size):
            time_transactions(database, load_keys, [size])
            try:
                wall, cpu = time_transactions(database, body, [size])
                print(f"{body.__name__} {size}: {wall * 1e3:.1f} ms, CPU {cpu * 1e3:.1f} ms")
            except fdb.FDBError as error:
                print(f"{body.__name__} {size}: {error}")


if __name__ == "__main__":
    main()
