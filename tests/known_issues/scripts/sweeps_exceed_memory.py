"""The concurrent expiry of long keys in many tenants takes storage nodes far above --memory.

Trigger: single-role storage nodes with `--memory 256MiB`. Each of 64 tenants has 300 keys of
10,000 bytes, and all keys have one deadline. The control has the same keys with a deadline in
an hour.
"""

import os
import re
import time
from pathlib import Path
from typing import Any

from harness import Cluster, Outcome, poll_until, run_scenario, run_transaction
from support_services_common import IS_CONTROL, TIME_TO_LIVE_KEY

MEMORY_MIB = 256
TENANT_COUNT = 64
KEY_COUNT = 300
BATCH_KEY_COUNT = 50
KEY_BYTES = 10_000
LIFETIME_SECONDS = 25
STORAGE_NODES = range(3, 6)


def read_peak_mib(cluster: Cluster) -> int:
    paths = (Path(f"/proc/{cluster.nodes[index].pid}/status") for index in STORAGE_NODES)
    return max(int(re.findall(r"VmHWM:\s*(\d+)", path.read_text())[0]) // 1024 for path in paths)


def run(cluster: Cluster) -> Outcome:
    cluster.memory_mib = 1024
    cluster.start_nodes(range(3), "stateless,log")
    cluster.memory_mib = MEMORY_MIB
    cluster.start_nodes(STORAGE_NODES, "storage")
    cluster.create_database()
    names = [f"tenant-{index}" for index in range(TENANT_COUNT)]
    cluster.run_command("tenant", "create", *names)
    database = cluster.open_database()
    tenants = [database.open_tenant(name.encode()) for name in names]
    end_time = time.monotonic() + LIFETIME_SECONDS

    def set_keys(transaction: Any) -> None:
        seconds = 3600 if IS_CONTROL else max(end_time - time.monotonic(), 0.001)
        transaction[TIME_TO_LIVE_KEY] = b"%d" % (seconds * 1000)
        for _ in range(BATCH_KEY_COUNT):
            transaction[b"k" + os.urandom(KEY_BYTES - 1)] = b""

    for tenant in tenants:
        for _ in range(0, KEY_COUNT, BATCH_KEY_COUNT):
            run_transaction(tenant, set_keys)
    time.sleep(max(end_time - 1 - time.monotonic(), 0))
    first_peak_mib = read_peak_mib(cluster)
    time.sleep(10)
    is_empty = poll_until(
        lambda: not any(tenant.get_range(b"", b"\xff", limit=1) for tenant in tenants),
        0 if IS_CONTROL else 30,
    )
    peak_mib = read_peak_mib(cluster)
    return Outcome(
        peak_mib <= MEMORY_MIB,
        f"peak of a storage node with --memory {MEMORY_MIB}MiB: {first_peak_mib} MiB before the "
        f"deadline, {peak_mib} MiB after it; all keys gone: {is_empty}",
    )


run_scenario(run)
