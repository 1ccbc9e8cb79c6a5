"""A new consumer waits at a replica that is reading a backlog, and misses a pushed item.

Trigger: one member is down for 60 s of writes, and then reads them from log disks that supply
4 MB/s each. Consumers of six tenants start with `claim_wait_ms`, and each queue gets an item 2 s
later. With CONTROL=1 that member stays down.
"""

import subprocess
import sys
import time

from harness import Cluster, Outcome, run_scenario, write_random_rows
from support_services_common import IS_CONTROL

TENANT_NAMES = [f"queue{number}" for number in range(6)]
RESTARTED_INDEX = 6
MAX_DELAY_SECONDS = 5
# Prints the time at which it has taken the item.
CONSUMER_SOURCE = r"""
import sys
import time
import fdb

fdb.api_version(730)


@fdb.transactional
def pop_item(tr):
    tr[b"\xff\xff/transaction/skip_claimed"] = b"1"
    tr[b"\xff\xff/transaction/claim_wait_ms"] = b"60000"
    for key, item in list(tr.snapshot.get_range_startswith(b"jobs/", limit=1)):
        del tr[key]
        return item
    return None


tenant = fdb.open().open_tenant(sys.argv[1].encode())
print("started", flush=True)
while pop_item(tenant) is None:
    pass
print(time.time())
"""


def run_test(cluster: Cluster) -> Outcome:
    slow_disk = {
        "LD_PRELOAD": cluster.build_shim("disk_bandwidth_shim"),
        "SLOW_PATH": "/logs/",
        "READ_BYTES_PER_SECOND": "4000000",
        "CACHE_BYTES": "1000000",
    }
    cluster.start_nodes(range(3), "stateless")
    cluster.start_nodes(range(3, 6), "log", environment=slow_disk)
    cluster.start_nodes(range(6, 9), "storage")
    cluster.create_database()
    cluster.run_command("tenant", "create", *TENANT_NAMES)
    database = cluster.open_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    cluster.kill_nodes([RESTARTED_INDEX])
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        write_random_rows(database, (b"row/%d" % number for number in range(5)), 50_000)
        time.sleep(0.09)
    if not IS_CONTROL:
        cluster.start_nodes([RESTARTED_INDEX], "storage")
    time.sleep(3)

    consumers = [
        cluster.start_process(sys.executable, "-c", CONSUMER_SOURCE, name, stdout=subprocess.PIPE)
        for name in TENANT_NAMES
    ]
    for consumer in consumers:
        consumer.stdout.readline()
    time.sleep(2)
    push_times = []
    for name in TENANT_NAMES:
        database.open_tenant(name.encode())[b"jobs/1"] = b"item"
        push_times.append(time.time())
    delays = [
        round(float(consumer.communicate(timeout=80)[0]) - push_time, 1)
        for consumer, push_time in zip(consumers, push_times, strict=True)
    ]
    return Outcome(
        max(delays) < MAX_DELAY_SECONDS,
        f"expected each item within {MAX_DELAY_SECONDS} s, got delays of {delays} s",
    )


run_scenario(run_test, memory_mib=256)
