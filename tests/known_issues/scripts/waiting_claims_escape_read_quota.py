"""Waiting queue consumers use most of a storage node's core, beyond their tenant's read quota.

Trigger: a tenant with `--reads-per-second 200` has 3,000 idle consumers with `claim_wait_ms`.
Each reads from its own position to the end of one queue. Another thread clears a key at that
end 40 times a second. No fault. CONTROL=1 gives all consumers the same begin key.
"""

import json
import os
import threading
import time
from pathlib import Path
from typing import Any

from harness import Cluster, Outcome, run_scenario, run_transaction

READS_PER_SECOND = 200
CONSUMER_COUNT = 3000
STORAGE_INDEXES = (6, 7, 8)
MAX_CORE_FRACTION = 0.25  # 200 reads a second take about 0.01.


def read_cpu_seconds(cluster: Cluster, index: int) -> float:
    fields = Path(f"/proc/{cluster.nodes[index].pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def start_consumer(tenant: Any, begin_key: bytes) -> Any:
    transaction = tenant.create_transaction()
    transaction[b"\xff\xff/transaction/skip_claimed"] = b"1"
    transaction[b"\xff\xff/transaction/claim_wait_ms"] = b"60000"
    return transaction, transaction.snapshot.get_range(begin_key, b"jobs0", limit=1)


def clear_periodically(tenant: Any) -> None:
    for _ in range(2000):
        run_transaction(tenant, lambda transaction: transaction.clear(b"jobs/z"))
        time.sleep(0.02)


def run_claim_scenario(cluster: Cluster) -> Outcome:
    cluster.create_two_tenant_database()
    cluster.run_command("tenant", "quota", "noisy", "--reads-per-second", READS_PER_SECOND)
    tenant = cluster.open_database(timeout_seconds=120).open_tenant(b"noisy")
    position_step = 0 if os.environ.get("CONTROL") == "1" else 1
    consumers = []
    for index in range(CONSUMER_COUNT):
        consumers.append(start_consumer(tenant, b"jobs/%07d" % (position_step * index)))
        time.sleep(1.1 / READS_PER_SECOND)
    threading.Thread(target=clear_periodically, args=(tenant,), daemon=True).start()

    start_time = time.monotonic()
    start_seconds = {index: read_cpu_seconds(cluster, index) for index in STORAGE_INDEXES}
    sample = json.loads(cluster.run_command("tenant", "status", "noisy", "--json", "--duration=8s"))
    core_fraction = max(
        read_cpu_seconds(cluster, index) - seconds for index, seconds in start_seconds.items()
    ) / (time.monotonic() - start_time)
    return Outcome(
        core_fraction < MAX_CORE_FRACTION,
        f"a storage node uses {core_fraction:.0%} of a core; `tenant status` reports "
        f"{sample['reads']['per_second']} reads/s, and the throttling {sample['throttling']}",
    )


run_scenario(run_claim_scenario, memory_mib=512)
