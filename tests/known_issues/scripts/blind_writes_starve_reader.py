"""A writing transaction never commits while a client keeps adding to a key that it reads.

The attempt takes 20 ms between its read and its commit. With CONTROL=1 the client adds to
another key.
"""

import threading
import time

from harness import Cluster, Outcome, run_scenario
from support_clients import IS_CONTROL, start_database
from support_hot_key import HOT_KEY, run_writer

TIMEOUT_SECONDS = 45


def run_starvation(cluster: Cluster) -> Outcome:
    start_database(cluster)
    database = cluster.open_database()
    deadline = time.monotonic() + TIMEOUT_SECONDS + 10

    def run_blind_writes() -> None:
        while time.monotonic() < deadline:
            database.add(b"other" if IS_CONTROL else HOT_KEY, (1).to_bytes(8, "little"))

    for _ in range(4):
        threading.Thread(target=run_blind_writes, daemon=True).start()
    time.sleep(1)
    result = run_writer(database, lambda _: time.sleep(0.02), TIMEOUT_SECONDS)
    return Outcome(result.has_committed, f"the transaction {result}")


run_scenario(run_starvation, memory_mib=512)
