#!/usr/bin/env python3
"""Measures the time from the start of a commit until Python subscribers of a feed have its change.

Create the feed first: cirruskv feed create TENANT latency --prefix latency/
"""

import argparse
import json
import multiprocessing
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import fdb

fdb.api_version(730)

CHANGES_PREFIX = b"\xff\xff/changes/latency/"
HEAD_KEY = b"\xff\xff/changes_head/latency"
WARMUP_CHANGE_COUNT = 10


@fdb.transactional
def read_page(tr: Any, begin_key: bytes) -> tuple[list[Any], float, Any]:
    rows = list(tr.snapshot.get_range(begin_key, CHANGES_PREFIX + b"\xff"))
    return rows, time.monotonic(), tr.watch(HEAD_KEY)


def receive_changes(database: Any, begin_key: bytes, change_count: int) -> list[float]:
    latencies: list[float] = []
    while True:
        rows, read_time, watch = read_page(database, begin_key)
        for key, change in rows:
            index, commit_time = fdb.tuple.unpack(fdb.tuple.unpack(change)[2])
            if index != len(latencies):
                raise RuntimeError(f"received change {index}, expected {len(latencies)}")
            latencies.append(read_time - commit_time)
            begin_key = key + b"\x00"
        if len(latencies) == change_count:
            return latencies[WARMUP_CHANGE_COUNT:]
        watch.wait()


def run_subscribers(begin_key: bytes, thread_count: int, change_count: int) -> list[float]:
    database = fdb.open()
    with ThreadPoolExecutor(thread_count) as pool:
        subscribers = [
            pool.submit(receive_changes, database, begin_key, change_count)
            for _ in range(thread_count)
        ]
    return [latency for subscriber in subscribers for latency in subscriber.result()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, default=25)
    parser.add_argument("--threads", type=int, default=40, help="subscribers in each process")
    parser.add_argument("--changes", type=int, default=100)
    parser.add_argument("--change-rate", type=float, default=10, help="commits per second")
    options = parser.parse_args()

    database = fdb.open()
    begin_key = CHANGES_PREFIX + database[HEAD_KEY] + b"\x00"
    change_count = WARMUP_CHANGE_COUNT + options.changes
    with multiprocessing.get_context("spawn").Pool(options.processes) as pool:
        arguments = [(begin_key, options.threads, change_count)] * options.processes
        results = pool.starmap_async(run_subscribers, arguments, chunksize=1)
        time.sleep(2)
        for index in range(change_count):
            database[b"latency/key"] = fdb.tuple.pack((index, time.monotonic()))
            time.sleep(1 / options.change_rate)
        latencies = [latency for process in results.get() for latency in process]
    percentiles = statistics.quantiles(latencies, n=100)
    report = {"p50_ms": 1000 * percentiles[49], "p99_ms": 1000 * percentiles[98]}
    print(json.dumps({name: round(value, 2) for name, value in report.items()}))


if __name__ == "__main__":
    main()
