"""The waiting consumers of one paused process claim a new item in turn, for 2 s each.

Trigger: a process has 20 consumers that wait on an empty queue, with `claim_wait_ms` 60000. It
is paused, as if its machine had lost power. One item is pushed, and a healthy consumer waits
for it. CONTROL=1 gives the paused process one consumer.
"""

import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_services_common import CLAIM_WAIT_KEY, IS_CONTROL, SKIP_CLAIMED_KEY, start_database

PAUSED_CONSUMER_COUNT = 1 if IS_CONTROL else 20
MAX_DELAY_SECONDS = 6

CLIENT_SOURCE = r"""
import sys
import time
import fdb

fdb.api_version(730)
database = fdb.open()
transactions = [database.create_transaction() for _ in range(int(sys.argv[1]))]
reads = []
for transaction in transactions:
    transaction[b"\xff\xff/transaction/skip_claimed"] = b"1"
    transaction[b"\xff\xff/transaction/claim_wait_ms"] = b"60000"
    reads.append(transaction.snapshot.get_range_startswith(b"jobs/", limit=1))
time.sleep(1)
print("waiting", flush=True)
time.sleep(600)
"""


def pop_item(transaction: Any) -> bytes | None:
    transaction[SKIP_CLAIMED_KEY] = b"1"
    transaction[CLAIM_WAIT_KEY] = b"60000"
    for key, item in transaction.snapshot.get_range_startswith(b"jobs/", limit=1):
        del transaction[key]
        return bytes(item)
    return None


def run_consumers(cluster: Cluster) -> Outcome:
    start_database(cluster)
    database = cluster.open_database(120)
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    client = cluster.start_process(
        sys.executable, "-c", CLIENT_SOURCE, PAUSED_CONSUMER_COUNT, stdout=subprocess.PIPE
    )
    if client.stdout.readline() != b"waiting\n":
        raise RuntimeError("the client process did not start its reads")
    client.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        delivery = executor.submit(run_transaction, database, pop_item)
        time.sleep(1)
        database[b"jobs/1"] = b"item"
        push_time = time.monotonic()
        item = delivery.result()
    delay_seconds = time.monotonic() - push_time
    return Outcome(
        item == b"item" and delay_seconds <= MAX_DELAY_SECONDS,
        f"with {PAUSED_CONSUMER_COUNT} paused consumers, the healthy one got {item!r} "
        f"{delay_seconds:.1f} s after the push",
    )


run_scenario(run_consumers, memory_mib=512)
