#!/usr/bin/env python3
"""Records a tenant of `tenant-mix` while it is under load, and compares a restore with the record.

`record` commits to keys below `record/`, and prints each commit with its version. Every 2 s it
also prints a sample: the hashes of random ranges of the benchmark's keys, at one read version.
`compare --version V` requires exactly the commits through V, and the ranges of the sample at V.
Without --version it requires all commits, so on the original tenant it shows that none was lost.

Needs the Python package `foundationdb`, and libfdb_c.so in LD_LIBRARY_PATH.
"""

import argparse
import hashlib
import itertools
import json
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import fdb

fdb.api_version(730)

Record = dict[str, Any]

WRITER_COUNT = 4
SLOT_COUNT = 50
SECTIONS = (b"config/", b"queue/", b"session/")
RANGES_PER_SECTION = 10
ROWS_PER_RANGE = 500
SAMPLE_INTERVAL_SECONDS = 2
VERSIONSTAMP_PLACEHOLDER = bytes(14)  # Ten bytes for the versionstamp, and its offset of 0.


def run_transaction(tenant: Any, run_attempt: Callable[..., Any], *arguments: Any) -> Any:
    transaction = tenant.create_transaction()
    while True:
        try:
            return run_attempt(transaction, *arguments)
        except fdb.FDBError as error:
            transaction.on_error(error).wait()


def print_record(record: Record) -> None:
    sys.stdout.write(json.dumps(record | {"unix_time": round(time.time(), 3)}) + "\n")


def commit_once(transaction: Any, marker_key: str, writes: dict[str, str | None]) -> int:
    """Returns the commit version. The marker has it after an attempt of unknown outcome."""
    marker = transaction[marker_key.encode()]
    if marker.present():
        return int.from_bytes(bytes(marker)[:8])
    transaction.set_versionstamped_value(marker_key.encode(), VERSIONSTAMP_PLACEHOLDER)
    for key, value in writes.items():
        if value is None:
            del transaction[key.encode()]
        else:
            transaction[key.encode()] = value.encode()
    transaction.commit().wait()
    return int(transaction.get_committed_version())


def record_commits(tenant: Any, writer_index: int, end_time: float) -> None:
    for commit_index in itertools.takewhile(lambda _: time.time() < end_time, itertools.count()):
        slots = random.sample(range(SLOT_COUNT), 2)
        set_key, cleared_key = (f"record/{writer_index}/slot/{slot}" for slot in slots)
        writes = {set_key: random.randbytes(8).hex(), cleared_key: None}
        marker_key = f"record/{writer_index}/marker/{commit_index}"
        version = run_transaction(tenant, commit_once, marker_key, writes)
        print_record({"version": version, "marker": marker_key, "writes": writes})


def hash_ranges(transaction: Any, begin_keys: list[str]) -> Record:
    # All reads are sent before the first is awaited. A range ends with its section.
    ranges = {
        key: transaction.snapshot.get_range(
            key.encode(), key.partition("/")[0].encode() + b"0", limit=ROWS_PER_RANGE
        )
        for key in begin_keys
    }
    hashes = {
        key: hashlib.sha256(repr([tuple(row) for row in rows]).encode()).hexdigest()[:16]
        for key, rows in ranges.items()
    }
    return {"version": transaction.get_read_version().wait(), "hashes": hashes}


def read_last_index(transaction: Any, section: bytes) -> int:
    rows = list(transaction.get_range_startswith(section, limit=1, reverse=True))
    if not rows:
        sys.exit(f"the tenant has no key below {section!r}; load tenant-mix first")
    return int(rows[0].key.split(b"/")[1], 16)


def record_tenant(tenant: Any, end_time: float) -> None:
    last_indexes = {name: run_transaction(tenant, read_last_index, name) for name in SECTIONS}
    tenant.clear_range_startswith(b"record/")
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        writers = [
            pool.submit(record_commits, tenant, index, end_time) for index in range(WRITER_COUNT)
        ]
        while time.time() < end_time:
            begin_keys = [
                f"{section.decode()}{random.randint(0, last_index):08x}"
                for section, last_index in last_indexes.items()
                for _ in range(RANGES_PER_SECTION)
            ]
            print_record(run_transaction(tenant, hash_ranges, begin_keys))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        for writer in writers:
            writer.result()


def read_recorded_keys(tenant: Any) -> dict[str, str | int]:
    """Returns the value of each slot, and the version of each marker."""
    values: dict[str, str | int] = {}
    begin_key = b"record/"
    while rows := tenant.get_range(begin_key, b"record0", limit=10_000):
        for key, value in rows:
            values[key.decode()] = int.from_bytes(value[:8]) if b"marker" in key else value.decode()
        begin_key = rows[-1].key + b"\0"
    return values


def compare_tenant(tenant: Any, records: list[Record], version: int | None) -> int:
    """Prints the differences, and returns their count."""
    expected: Record = {}
    commits = [record for record in records if "marker" in record]
    included_commits = [
        commit for commit in commits if version is None or commit["version"] <= version
    ]
    for commit in included_commits:
        expected |= commit["writes"] | {commit["marker"]: commit["version"]}
    actual: Record = read_recorded_keys(tenant)
    range_count = 0
    if version is not None:
        samples = [
            record for record in records if "hashes" in record and record["version"] == version
        ]
        if not samples:
            sys.exit(f"the record has no sample at --version {version}")
        expected |= samples[0]["hashes"]
        actual |= run_transaction(tenant, hash_ranges, list(samples[0]["hashes"]))["hashes"]
        range_count = len(samples[0]["hashes"])
    differing_keys = [key for key in expected | actual if expected.get(key) != actual.get(key)]
    for key in differing_keys[:20]:
        print(f"{key}: expected {expected.get(key)}, found {actual.get(key)}")
    print(
        f"{len(differing_keys)} differences, with {len(included_commits)} of {len(commits)} "
        f"commits and {range_count} ranges"
    )
    return len(differing_keys)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cluster_file")
    parser.add_argument("tenant")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("record").add_argument("--duration", type=float, required=True)
    compare_parser = commands.add_parser("compare")
    compare_parser.add_argument("record_path", type=Path, metavar="RECORD")
    compare_parser.add_argument("--version", type=int, help="that of a sample in RECORD")
    arguments = parser.parse_args()
    tenant = fdb.open(arguments.cluster_file).open_tenant(arguments.tenant.encode())
    if arguments.command == "record":
        sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
        record_tenant(tenant, time.time() + arguments.duration)
        return 0
    records = [json.loads(line) for line in arguments.record_path.read_text().splitlines()]
    return int(compare_tenant(tenant, records, arguments.version) > 0)


if __name__ == "__main__":
    sys.exit(main())
