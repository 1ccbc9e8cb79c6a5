"""`get_range_split_points` over long keys takes storage nodes above `--memory`.

Trigger: a tenant stores 12,000 keys of 10,000 bytes, and makes 16 concurrent calls with a chunk
size of 10 kB. A reply is bounded by 10,000 keys, not by bytes, so a replica builds up to 100 MB
of keys for each, and copies them into a frame. The client's hedges send each request to all
three replicas. CONTROL=1 uses a chunk size of 10 MB.
"""

import os
import re
import time
from pathlib import Path

from harness import Cluster, Outcome, get_error_code, run_scenario, write_random_rows
from support_clients import IS_CONTROL

MEMORY_MIB = 256
CALL_COUNT = 16
KEY_COUNT = 12_000
STORAGE_NODES = range(6, 9)


def read_peak_mib(cluster: Cluster) -> int:
    paths = [Path(f"/proc/{cluster.nodes[index].pid}/status") for index in STORAGE_NODES]
    return max(int(re.search(r"VmHWM:\s*(\d+)", path.read_text())[1]) for path in paths) // 1024


def run(cluster: Cluster) -> Outcome:
    cluster.create_two_tenant_database()
    tenant = cluster.open_database(30).open_tenant(b"noisy")
    for first_index in range(0, KEY_COUNT, 50):
        keys = (b"%06d" % (first_index + offset) + os.urandom(9994) for offset in range(50))
        write_random_rows(tenant, keys, 0)
    time.sleep(20)  # Split points cover only the rows on disk.
    initial_mib = read_peak_mib(cluster)
    if initial_mib > MEMORY_MIB:
        raise RuntimeError(f"the writes alone took {initial_mib} MiB")
    codes = []
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline and read_peak_mib(cluster) <= MEMORY_MIB:
        transaction = tenant.create_transaction()
        chunk_bytes = 10**7 if IS_CONTROL else 10**4
        futures = [
            transaction.get_range_split_points(b"", b"\xff", chunk_bytes) for _ in range(CALL_COUNT)
        ]
        codes += [get_error_code(future.wait) for future in futures]
    peak_mib = read_peak_mib(cluster)
    return Outcome(
        peak_mib <= MEMORY_MIB,
        f"peak {initial_mib} MiB before and {peak_mib} MiB after the calls, of {MEMORY_MIB} MiB; "
        f"error codes {sorted(set(codes))}; "
        f"{cluster.count_log_matches('exceed their memory limit')} connections closed",
    )


run_scenario(run, memory_mib=MEMORY_MIB)
