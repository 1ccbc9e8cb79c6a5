"""A commit of 10 MB with three feeds takes log and storage nodes above the minimum --memory.

Trigger: single-role nodes with `--memory 256MiB`, three feeds over all keys of a tenant, and one
commit of 99 values of 99,000 bytes. The control has two feeds.
"""

import re
import time
from pathlib import Path
from typing import Any

from harness import Cluster, Outcome, get_error_code, run_scenario, run_transaction
from support_services_common import IS_CONTROL

MEMORY_MIB = 256
FEED_COUNT = 2 if IS_CONTROL else 3
SET_COUNT = 99


def set_keys(transaction: Any) -> None:
    for index in range(SET_COUNT):
        transaction[index.to_bytes(3, "big")] = bytes(range(250)) * 396


def read_peak_mib(cluster: Cluster, indexes: range) -> int:
    texts = (Path(f"/proc/{cluster.nodes[index].pid}/status").read_text() for index in indexes)
    return max(int(re.findall(r"VmHWM:\s*(\d+)", text)[0]) // 1024 for text in texts)


def run(cluster: Cluster) -> Outcome:
    cluster.create_two_tenant_database()
    for index in range(FEED_COUNT):
        cluster.run_command("feed", "create", "noisy", f"feed-{index}", "--prefix", "")
    tenant = cluster.open_database().open_tenant(b"noisy")
    error_code = get_error_code(lambda: run_transaction(tenant, set_keys))
    time.sleep(12)
    stateless_mib, log_mib, storage_mib = (
        read_peak_mib(cluster, range(first, first + 3)) for first in (0, 3, 6)
    )
    return Outcome(
        max(stateless_mib, log_mib, storage_mib) <= MEMORY_MIB,
        f"peaks with --memory {MEMORY_MIB}MiB: stateless {stateless_mib}, log {log_mib}, "
        f"storage {storage_mib} MiB; commit error code {error_code}",
    )


run_scenario(run, memory_mib=MEMORY_MIB)
