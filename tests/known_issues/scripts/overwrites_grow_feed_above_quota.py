"""Above the storage quota, overwrites keep growing a tenant that has a change feed.

Trigger: a tenant with a feed exceeds its storage quota of 1 MB. One client then overwrites one
row of 100 kB for 25 s. Each commit counts as no growth, although it adds 100 kB to the feed,
which counts towards the quota. The control has no feed.
"""

import os
import threading
import time

from harness import Cluster, Outcome, get_error_code, run_scenario
from support_fastpath_quota import IS_CONTROL, TENANT_NAME, create_tenant, exceed_storage_quota

LOAD_SECONDS = 25
COMMITS_PER_SECOND = 100
VALUE_BYTES = 100_000
MAX_OVERSHOOT_SECONDS = 2


def get_stored_bytes(cluster: Cluster) -> int:
    lines = cluster.run_command("tenant", "list", "--sizes").splitlines()
    return next(int(line.split("\t")[0]) for line in lines if line.endswith(f"\t{TENANT_NAME}"))


def run(cluster: Cluster) -> Outcome:
    tenant = create_tenant(cluster)
    if not IS_CONTROL:
        cluster.run_command("feed", "create", TENANT_NAME, "documents", "--prefix", "document")
    tenant[b"document"] = os.urandom(VALUE_BYTES)
    exceed_storage_quota(cluster, tenant)
    first_byte_count = get_stored_bytes(cluster)
    codes = []

    def overwrite_row() -> None:
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < LOAD_SECONDS:
            time.sleep(max(0, len(codes) / COMMITS_PER_SECOND - elapsed_seconds))
            codes.append(get_error_code(lambda: tenant.set(b"document", os.urandom(VALUE_BYTES))))

    writer = threading.Thread(target=overwrite_row)
    writer.start()
    max_byte_count = 0
    while writer.is_alive():
        max_byte_count = max(max_byte_count, get_stored_bytes(cluster))
        time.sleep(0.5)
    bytes_per_second = len(codes) * VALUE_BYTES / LOAD_SECONDS
    overshoot_seconds = (max_byte_count - first_byte_count) / bytes_per_second
    return Outcome(
        overshoot_seconds <= MAX_OVERSHOOT_SECONDS,
        f"above its quota of 1 MB, the tenant grew from {first_byte_count / 1e6:.0f} to "
        f"{max_byte_count / 1e6:.0f} MB, which is {overshoot_seconds:.1f} s of its writes; "
        f"{codes.count(0)} of {len(codes)} overwrites committed",
    )


run_scenario(run, memory_mib=1024)
