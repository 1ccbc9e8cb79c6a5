"""Expiry falls behind at a fraction of its documented pace once a node holds many deadlines.

Trigger: a storage node with --memory 256MiB holds KEY_COUNT small keys whose deadlines are
random in key order, and spread over 1,000 s. So 3,000 keys a second are due, and the documented
pace is 20,000. Probe keys must be gone within 2 s at the 99th percentile (docs/guarantees.md).
$STORAGE_MEMORY_MIB sets another --memory. CONTROL=1: each key begins with its deadline, so the
same number is due, but in key order.
"""

import os
import random
import time
from typing import Any

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_reports import IS_CONTROL, set_transaction_key, write_rows

KEY_COUNT = 3_000_000
BATCH_KEY_COUNT = 2000
SPAN_KEY_COUNT = 100  # These keys share one time to live.
SPREAD_MS = 1_000_000
PROBE_COUNT = 200
MAX_P99_SECONDS = 2
OBSERVATION_SECONDS = 120


def draw_key() -> bytes:
    return b"s/" + random.randbytes(8)


def set_batch(transaction: Any) -> None:
    transaction.options.set_read_your_writes_disable()
    for index in range(BATCH_KEY_COUNT):
        if index % SPAN_KEY_COUNT == 0:
            ttl_ms = random.randint(1, SPREAD_MS)
            set_transaction_key(transaction, "ttl_ms", ttl_ms)
            prefix = b"%d" % (time.time() * 1000 + ttl_ms) if IS_CONTROL else b""
        transaction.set(prefix + draw_key(), b"user")


def read_cpu_seconds(process_id: int) -> float:
    with open(f"/proc/{process_id}/stat") as file:
        return sum(map(int, file.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def check_lag(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0], "stateless,log")
    cluster.memory_mib = int(os.environ.get("STORAGE_MEMORY_MIB", 256))
    cluster.start_nodes([1], "storage")
    cluster.create_database()
    database = cluster.open_database()
    for _ in range(KEY_COUNT // BATCH_KEY_COUNT):
        run_transaction(database, set_batch)
    time.sleep(25)  # The pace no longer includes the rate of sets.

    keys = [draw_key() for _ in range(PROBE_COUNT)]
    write_rows(database, dict.fromkeys(keys, b"probe"), ttl_ms=3000)
    deadline = time.monotonic() + 3
    first_cpu_seconds = read_cpu_seconds(cluster.nodes[1].pid)
    delays: list[float] = []
    while keys and time.monotonic() < deadline + OBSERVATION_SECONDS:
        time.sleep(0.1)
        values = run_transaction(database, lambda tr: [item.value for item in map(tr.get, keys)])
        keys = [key for key, value in zip(keys, values, strict=False) if value is not None]
        delays += [time.monotonic() - deadline] * (len(values) - len(keys))
    cpu_seconds = read_cpu_seconds(cluster.nodes[1].pid) - first_cpu_seconds
    core_count = cpu_seconds / (time.monotonic() - deadline + 3)
    delays += [OBSERVATION_SECONDS] * len(keys)
    p99_seconds = delays[PROBE_COUNT * 99 // 100 - 1]
    return Outcome(
        p99_seconds <= MAX_P99_SECONDS,
        f"delay of expiry: median {delays[PROBE_COUNT // 2]:.1f} s, p99 {p99_seconds:.1f} s; "
        f"{len(keys)} of {PROBE_COUNT} probes remain after {OBSERVATION_SECONDS} s; "
        f"the storage node used {core_count:.2f} cores",
    )


if __name__ == "__main__":
    run_scenario(check_lag, replica_count=1, memory_mib=1024)
