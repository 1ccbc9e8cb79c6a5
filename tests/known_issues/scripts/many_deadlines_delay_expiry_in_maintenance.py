"""Expiry falls behind with many deadlines, most of all during a rolling restart and a move.

Trigger: a team with --memory 256MiB holds $KEY_COUNT small keys whose deadlines are random in key
order; 3,000 of them are due each second. Its members restart one by one, and are then drained to
three new nodes. Probe keys, which are set before all that, must be gone within 2 s at the 99th
percentile of each phase (docs/guarantees.md). With KEY_COUNT=3000000 they are. With the default,
sweeps fall behind during the load, and the first phase fails.
"""

import os
import random
import sys
import threading
import time
from pathlib import Path
from typing import Any

import fdb
import fdb.impl
from harness import CIRRUSKV, Cluster, Outcome, run_scenario, run_transaction, wait_until
from support_services_common import TIME_TO_LIVE_KEY, list_absent_keys

KEY_COUNT = int(os.environ.get("KEY_COUNT", 30_000_000))
DUE_KEYS_PER_SECOND = 3000
LOADER_COUNT = 2
BATCH_KEY_COUNT = 4000
SPAN_KEY_COUNT = 100  # These keys share one time to live.
PROBE_INTERVAL_SECONDS = 0.1
PROBE_COUNT = 18_000
MAX_P99_SECONDS = 2
OLD_NODES = range(3, 6)
NEW_NODES = range(6, 9)


def draw_key() -> bytes:
    return b"s/" + random.randbytes(8)


def set_batch(transaction: Any) -> None:
    transaction.options.set_read_your_writes_disable()
    set_key, pointer = fdb.impl._capi.fdb_transaction_set, transaction.tpointer
    for _ in range(BATCH_KEY_COUNT // SPAN_KEY_COUNT):
        ttl_ms = random.randint(1, 1000 * KEY_COUNT // DUE_KEYS_PER_SECOND)
        transaction[TIME_TO_LIVE_KEY] = b"%d" % ttl_ms
        for _ in range(SPAN_KEY_COUNT):
            set_key(pointer, draw_key(), 10, b"user", 4)


def run_loader() -> None:
    database = fdb.open()
    for _ in range(KEY_COUNT // BATCH_KEY_COUNT // LOADER_COUNT):
        run_transaction(database, set_batch)
    os._exit(0)


class ProbeObserver(threading.Thread):
    """Records the delay of each probe key under the phase in which it became due."""

    def __init__(self, database: Any) -> None:
        super().__init__(daemon=True)
        self.database = database
        self.phase = "steady"
        self.delays: dict[str, list[float]] = {}
        self.is_stopping = False
        keys = [draw_key() for _ in range(PROBE_COUNT)]

        def set_probes(transaction: Any) -> None:
            for index, key in enumerate(keys, 1):
                transaction[TIME_TO_LIVE_KEY] = b"%d" % (1000 * PROBE_INTERVAL_SECONDS * index)
                transaction[key] = b"probe"

        run_transaction(database, set_probes)
        now = time.monotonic()
        self.probes = [(now + PROBE_INTERVAL_SECONDS * n, key) for n, key in enumerate(keys, 1)]

    def run(self) -> None:
        due: dict[bytes, tuple[float, str]] = {}
        while not self.is_stopping:
            while self.probes and self.probes[0][0] < time.monotonic():
                deadline, key = self.probes.pop(0)
                due[key] = deadline, self.phase
            keys = list(due)
            for key in run_transaction(self.database, lambda tr: list_absent_keys(tr, keys)):  # noqa: B023
                deadline, phase = due.pop(key)
                self.delays.setdefault(phase, []).append(time.monotonic() - deadline)
            time.sleep(0.05)
        for deadline, phase in due.values():
            self.delays.setdefault(phase, []).append(time.monotonic() - deadline)


def read_peak_mib(cluster: Cluster, indexes: range) -> int:
    texts = (Path(f"/proc/{cluster.nodes[index].pid}/status").read_text() for index in indexes)
    return max(int(text.split("VmHWM:")[1].split()[0]) for text in texts) // 1024


def run(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3), "stateless,log")
    cluster.memory_mib = 256
    cluster.start_nodes(OLD_NODES, "storage")
    cluster.create_database()
    start_time = time.monotonic()
    loaders = [cluster.start_process(sys.executable, __file__, "load") for _ in range(LOADER_COUNT)]
    if any(loader.wait() for loader in loaders):
        raise RuntimeError("a loader has failed")
    load_seconds = time.monotonic() - start_time
    observer = ProbeObserver(cluster.open_database())
    observer.start()
    time.sleep(40)  # The probes are persisted, so no restart replays their sets.
    peak_mib = read_peak_mib(cluster, OLD_NODES)

    observer.phase = "restart"
    for index in OLD_NODES:
        cluster.nodes[index].terminate()
        cluster.nodes[index].wait()
        cluster.start_nodes([index], "storage")
        time.sleep(2)
        wait_until(cluster.is_fully_replicated, "full replication")
    time.sleep(10)

    observer.phase = "move"
    cluster.start_nodes(NEW_NODES, "storage")
    time.sleep(2)
    if cluster.start_process(CIRRUSKV, "drain", *map(cluster.get_address, OLD_NODES)).wait():
        raise RuntimeError("the drain has failed")
    time.sleep(10)
    observer.is_stopping = True
    observer.join()
    peak_mib = max(peak_mib, read_peak_mib(cluster, NEW_NODES))

    phases = {phase: sorted(delays) for phase, delays in observer.delays.items()}
    p99_seconds = {phase: delays[len(delays) * 99 // 100] for phase, delays in phases.items()}
    summaries = [
        f"{phase} ({len(delays) * PROBE_INTERVAL_SECONDS:.0f} s): median "
        f"{delays[len(delays) // 2]:.2f} s, p99 {p99_seconds[phase]:.2f} s"
        for phase, delays in phases.items()
    ]
    return Outcome(
        max(p99_seconds.values()) <= MAX_P99_SECONDS,
        f"{KEY_COUNT} keys, loaded in {load_seconds:.0f} s; {'; '.join(summaries)}; "
        f"peak {peak_mib} MiB",
    )


if __name__ == "__main__":
    if len(sys.argv) > 1:
        run_loader()
    run_scenario(run, memory_mib=512)
