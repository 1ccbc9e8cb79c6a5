"""Reads of `ttl_ms/` queue for seconds in a storage node, which then exceeds its `--memory`.

Trigger: three tenants hold 600 MB on a node with `--memory 256MiB`. Each has 20,000 reads of
the times to live of random keys outstanding. No fault. CONTROL=1 reads the values of those keys
instead. The node must be saturated, so the result depends on the speed of the disk and the CPU.
"""

import os
import queue
import random
import statistics
import subprocess
import sys
import time
from typing import Any

import fdb
from harness import (
    Cluster,
    NeighborMonitor,
    Outcome,
    get_error_code,
    run_scenario,
    write_random_rows,
)

TENANT_NAMES = ("noisy-1", "noisy-2", "noisy-3")
ROW_COUNT = 2000
VALUE_BYTES = 100_000
OUTSTANDING_COUNT = 20_000
FLOOD_SECONDS = 15


def run_reader(tenant_name: str) -> None:
    """Prints the median latency of the answered reads."""
    tenant = fdb.open().open_tenant(tenant_name.encode())
    prefix = b"" if os.environ.get("CONTROL") == "1" else b"\xff\xff/ttl_ms/"
    completions: queue.SimpleQueue[tuple[Any, Any, float]] = queue.SimpleQueue()

    def start_read() -> None:
        transaction = tenant.create_transaction()
        start_time = time.monotonic()
        future = transaction.snapshot.get(prefix + b"%05d" % random.randrange(ROW_COUNT))
        future.on_ready(
            lambda _: completions.put((transaction, future, time.monotonic() - start_time))
        )

    for _ in range(OUTSTANDING_COUNT):
        start_read()
    latencies = []
    deadline = time.monotonic() + FLOOD_SECONDS
    while time.monotonic() < deadline:
        _, future, latency = completions.get(timeout=60)
        if get_error_code(future.wait) == 0:
            latencies.append(latency)
        start_read()
    print(f"{statistics.median(latencies):.1f}", flush=True)
    os._exit(0)


def run_memory_scenario(cluster: Cluster) -> Outcome:
    for index, role in enumerate(("stateless", "log", "storage")):
        cluster.start_nodes([index], role)
    cluster.create_database()
    cluster.run_command("tenant", "create", "quiet", *TENANT_NAMES)
    database = cluster.open_database()
    for name in TENANT_NAMES:
        tenant = database.open_tenant(name.encode())
        for first_index in range(0, ROW_COUNT, 20):
            keys = (b"%05d" % index for index in range(first_index, first_index + 20))
            write_random_rows(tenant, keys, VALUE_BYTES)
    time.sleep(6)

    monitor = NeighborMonitor(cluster)
    readers = [
        cluster.start_process(sys.executable, __file__, name, stdout=subprocess.PIPE)
        for name in TENANT_NAMES
    ]
    monitor.observe_nodes(FLOOD_SECONDS + 2)
    latencies = [reader.communicate(timeout=90)[0].decode().strip() for reader in readers]
    return monitor.collect_outcome(f"median latencies of {', '.join(latencies)} s")


if len(sys.argv) > 1:
    run_reader(sys.argv[1])
run_scenario(run_memory_scenario, replica_count=1, memory_mib=256)
