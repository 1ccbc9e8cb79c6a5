"""While a tenant's blind writes queue at a commit proxy, none of its transactions with reads
commit.

Trigger: a bulk load of 64 threads makes blind writes of 500 kB in the standard retry loop,
while another tenant is active. The loads then wait for over 300 ms. Another process of the
loading tenant increments a key that nobody else touches. Each of its attempts gets
server_overloaded for as long as the load lasts, while the blind writes commit. With
FIRST_IN_BATCH=1, 600 threads of tiny blind writes with the option `first_in_batch` have the
same effect, without a neighbor. CONTROL=1 loads with 4 threads.
"""

import collections
import os
import subprocess
import sys
import time

import fdb
from harness import Cluster, NeighborMonitor, Outcome, run_scenario, stop_client
from support_clients import IS_CONTROL

DURATION_SECONDS = 20
IS_BULK = os.environ.get("FIRST_IN_BATCH") != "1"
WRITER_PROGRAM = """
import fdb, os, sys, threading, time
fdb.api_version(730)
tenant = fdb.open().open_tenant(b"noisy")
mode, thread_count, duration_seconds = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
deadline = time.monotonic() + duration_seconds
values = [os.urandom(50_000)] * 10 if mode == "bulk" else [b"event"]
commits = []
FIRST_IN_BATCH = 710

@fdb.transactional
def write_rows(tr, index):
    if mode == "first_in_batch":
        fdb.impl._capi.fdb_transaction_set_option(tr.tpointer, FIRST_IN_BATCH, None, 0)
    for number, value in enumerate(values):
        tr[b"events/%d/%d" % (index, number)] = value

def run_thread(index):
    while time.monotonic() < deadline:
        write_rows(tenant, index)
        commits.append(index)

threads = [threading.Thread(target=run_thread, args=(index,)) for index in range(thread_count)]
for thread in threads:
    thread.start()
print("started", flush=True)
for thread in threads:
    thread.join()
print(len(commits), flush=True)
"""


def run(cluster: Cluster) -> Outcome:
    cluster.create_two_tenant_database()
    tenant = cluster.open_database().open_tenant(b"noisy")
    neighbor = NeighborMonitor(cluster).probe if IS_BULK else None
    mode, thread_count = ("bulk", 64) if IS_BULK else ("first_in_batch", 600)
    writer = cluster.start_process(
        *(sys.executable, "-c", WRITER_PROGRAM, mode, 4 if IS_CONTROL else thread_count),
        DURATION_SECONDS + 5,
        stdout=subprocess.PIPE,
    )
    writer.stdout.readline()
    time.sleep(3)
    counts_by_code = collections.Counter()
    transaction = tenant.create_transaction()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        try:
            transaction[b"counter"] = b"%d" % (int(transaction[b"counter"].value or 0) + 1)
            transaction.commit().wait()
            transaction.reset()
            counts_by_code[0] += 1
        except fdb.FDBError as error:
            counts_by_code[error.code] += 1
            transaction.on_error(error).wait()
    blind_count = int(writer.stdout.readline())
    if neighbor is not None:
        stop_client(neighbor)
    commit_count = counts_by_code.pop(0, 0)
    return Outcome(
        commit_count >= DURATION_SECONDS / 4,
        f"in {DURATION_SECONDS} s, {commit_count} increments committed, with errors "
        f"{dict(counts_by_code)}; {blind_count} blind writes committed",
    )


run_scenario(run, memory_mib=512)
