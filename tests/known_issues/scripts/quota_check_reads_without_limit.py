"""Above the storage quota, small commits make the servers read gigabytes, beyond the tenant's
rate quotas.

Trigger: a tenant with 1,000 rows of 99 kB has quotas of 1 MB/s of reads and 10 commits/s, and
exceeds its storage quota. 64 threads each append one byte to every row, in a commit of 12 kB,
with a pause of 0.5 s. For each commit the proxy fetches all 99 MB from each of three replicas,
also for the commits that it then throttles or refuses. The control does not exceed its storage
quota.
"""

import collections
import re
import subprocess
import threading
import time

from harness import (
    Cluster,
    NeighborMonitor,
    Outcome,
    get_error_code,
    run_scenario,
    wait_until,
    write_random_rows,
)
from support_fastpath_quota import IS_CONTROL, STORAGE_QUOTA_EXCEEDED

KEYS = [b"log/%04d" % index for index in range(1000)]
THREAD_COUNT = 64
LOAD_SECONDS = 15
STORAGE_INDEXES = range(6, 9)
MAX_SENT_BYTES_PER_SECOND = 20e6  # The read quota is 1 MB/s.


def count_sent_bytes(cluster: Cluster) -> int:
    """Returns the bytes that the storage nodes have sent on their open TCP connections."""
    output = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    markers = [f"pid={cluster.nodes[index].pid}," for index in STORAGE_INDEXES]
    lines = [line for line in output.splitlines() if any(marker in line for marker in markers)]
    return sum(int(count) for line in lines for count in re.findall(r"bytes_sent:(\d+)", line))


def run(cluster: Cluster) -> Outcome:
    cluster.create_two_tenant_database()
    tenant = cluster.open_database().open_tenant(b"noisy")
    for first_index in range(0, len(KEYS), 50):
        write_random_rows(tenant, KEYS[first_index : first_index + 50], 99_000)
    quotas = ("--read-bytes-per-second", "1MB", "--commits-per-second", "10")
    cluster.run_command(
        "tenant", "quota", "noisy", "--storage", "1GB" if IS_CONTROL else "50MB", *quotas
    )
    if not IS_CONTROL:
        wait_until(
            lambda: get_error_code(lambda: tenant.set(b"probe/%f" % time.time(), b""))
            == STORAGE_QUOTA_EXCEEDED,
            "a refused insert",
        )
    monitor = NeighborMonitor(cluster)
    deadline = time.monotonic() + LOAD_SECONDS
    codes = []

    def append_to_rows() -> None:
        while time.monotonic() < deadline:
            transaction = tenant.create_transaction()
            for key in KEYS:
                transaction.append_if_fits(key, b"x")
            codes.append(get_error_code(transaction.commit().wait))
            time.sleep(0.5)

    first_byte_count = count_sent_bytes(cluster)
    threads = [threading.Thread(target=append_to_rows) for _ in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    monitor.observe_nodes(LOAD_SECONDS)
    bytes_per_second = (count_sent_bytes(cluster) - first_byte_count) / LOAD_SECONDS
    for thread in threads:
        thread.join()
    neighbor = monitor.collect_outcome(f"commits by error code {dict(collections.Counter(codes))}")
    return Outcome(
        bytes_per_second <= MAX_SENT_BYTES_PER_SECOND,
        f"with a read quota of 1 MB/s, storage sent {bytes_per_second / 1e6:.0f} MB/s; "
        f"{neighbor.figure}",
    )


run_scenario(run, memory_mib=512)
