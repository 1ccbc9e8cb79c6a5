#!/usr/bin/env python3
"""Measures how the dequeue rate of the two example queues follows the number of consumers.

PYTHONPATH must include examples/, and LD_LIBRARY_PATH must select our libfdb_c.so. Each run checks
that every item was either delivered once or is still queued.
"""

import argparse
import multiprocessing
import time
import uuid
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import fdb
from partitioned_queue import PartitionedQueue
from task_queue import TaskQueue

ITEMS_PER_PUSH = 1000
STARTUP_SECONDS = 2


def consume_items(
    arguments: argparse.Namespace,
    name: bytes,
    queue: TaskQueue,
    thread_count: int,
    start_time: float,
) -> list[bytes]:
    tenant = fdb.open(arguments.cluster_file).open_tenant(name)
    delivered = []

    def run_consumer(_: int) -> None:
        time.sleep(max(0, start_time - time.time()))
        while time.time() < start_time + arguments.duration:
            item = queue.pop_item(tenant)
            if item is None:
                raise RuntimeError(f"the queue ran empty; raise --items above {arguments.items}")
            delivered.append(item)

    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(run_consumer, range(thread_count)))
    return delivered


def measure_dequeue_rate(
    arguments: argparse.Namespace, queue: TaskQueue, consumer_count: int
) -> float:
    database = fdb.open(arguments.cluster_file)
    name = f"queue-{uuid.uuid4()}".encode()
    fdb.tenant_management.create_tenant(database, name)
    tenant = database.open_tenant(name)
    items = [b"%010d" % index for index in range(arguments.items)]
    for offset in range(0, len(items), ITEMS_PER_PUSH):
        queue.push_items(tenant, *items[offset : offset + ITEMS_PER_PUSH])

    process_count = min(consumer_count, arguments.processes)
    thread_counts = [(consumer_count + index) // process_count for index in range(process_count)]
    start_time = time.time() + STARTUP_SECONDS
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        consumers = [
            pool.submit(consume_items, arguments, name, queue, count, start_time)
            for count in thread_counts
        ]
        delivered = [item for consumer in consumers for item in consumer.result()]

    queued = [value for key, value in tenant[:] if "item" in fdb.tuple.unpack(key)]
    if sorted(delivered + queued) != items:
        raise RuntimeError(
            f"{len(delivered)} delivered and {len(queued)} queued items differ from those pushed"
        )
    del tenant[:]
    fdb.tenant_management.delete_tenant(database, name)
    return len(delivered) / float(arguments.duration)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster-file", required=True)
    parser.add_argument("--consumers", type=int, nargs="+", default=[1, 4, 16, 64])
    parser.add_argument("--processes", type=int, default=8, help="at most")
    parser.add_argument("--items", type=int, default=60_000)
    parser.add_argument("--duration", type=float, default=2, help="seconds")
    arguments = parser.parse_args()
    for consumer_count in arguments.consumers:
        for queue in (TaskQueue("jobs"), PartitionedQueue("jobs")):
            rate = measure_dequeue_rate(arguments, queue, consumer_count)
            print(f"{type(queue).__name__}, {consumer_count} consumers: {rate:.0f}/s", flush=True)


if __name__ == "__main__":
    main()
