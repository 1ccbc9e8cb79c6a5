"""A bulk load of large transactions delays the expiry of the tenant's unrelated keys.

Trigger: WRITER_COUNT processes commit transactions of MUTATION_COUNT blind sets below `bulk/`,
while 1,000 keys below `session/` become due each second. CONTROL=1 uses 24,000 mutations.
"""

import json
import os
import subprocess
import sys
import time

from harness import SOURCE_DIRECTORY, Cluster, Outcome, run_scenario, run_transaction
from support_leads_common import IS_CONTROL, TIME_TO_LIVE_KEY

MUTATION_COUNT = 24_000 if IS_CONTROL else 26_000
WRITER_COUNT = int(os.environ.get("WRITER_COUNT", 8))
DURATION_SECONDS = 30
KEYS_PER_GROUP = 100
WRITER_PROGRAM = f"""
import json, sys, time, fdb, fdb.impl, harness
database, set_key = fdb.open(), fdb.impl._capi.fdb_transaction_set
keys = [b"bulk/%s/%05d" % (sys.argv[1].encode(), index) for index in range({MUTATION_COUNT})]
def write_rows(transaction):
    pointer = transaction.tpointer
    for key in keys:
        set_key(pointer, key, 12, b"v", 1)
latencies, deadline = [], time.monotonic() + {DURATION_SECONDS + 8}
while (start_time := time.monotonic()) < deadline:
    harness.run_transaction(database, write_rows)
    latencies.append(time.monotonic() - start_time)
print(json.dumps([len(latencies), round(max(latencies), 2)]))
"""


def run_load_beside_expiry(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    database = cluster.open_database()
    deadlines = {}
    for group in range(DURATION_SECONDS * 10):
        prefix, time_to_live_ms = b"session/%04d/" % group, 8000 + 100 * group

        def write_sessions(transaction) -> None:
            transaction[TIME_TO_LIVE_KEY] = b"%d" % time_to_live_ms
            for index in range(KEYS_PER_GROUP):
                transaction[prefix + b"%d" % index] = b"token"

        run_transaction(database, write_sessions)
        deadlines[prefix] = time.monotonic() + time_to_live_ms / 1000
    command = (sys.executable, "-c", WRITER_PROGRAM)
    writers = [
        cluster.start_process(*command, index, cwd=SOURCE_DIRECTORY, stdout=subprocess.PIPE)
        for index in range(WRITER_COUNT)
    ]
    delays, end_time = [], max(deadlines.values()) + 30
    while deadlines and time.monotonic() < end_time:
        time.sleep(0.1)
        for prefix, deadline in list(deadlines.items()):
            now = time.monotonic()
            if now > deadline and not list(database.get_range_startswith(prefix, limit=1)):
                delays.append(now - deadline)
                del deadlines[prefix]
    delays = sorted(delays + [end_time - deadline for deadline in deadlines.values()])
    summaries = [json.loads(writer.communicate(timeout=90)[0]) for writer in writers]
    p99_delay = delays[len(delays) * 99 // 100]
    return Outcome(
        p99_delay < 2 and all(latency < 5 for _, latency in summaries),
        f"expiry delay: median {delays[len(delays) // 2]:.2f} s, p99 {p99_delay:.2f} s; "
        f"writers (commits, slowest in s): {summaries}",
    )


run_scenario(run_load_beside_expiry, memory_mib=1024)
