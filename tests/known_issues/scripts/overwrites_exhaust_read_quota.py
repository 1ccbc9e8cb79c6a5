"""Above its storage quota, a tenant's blind overwrites block all of its reads for many minutes.

Trigger: a tenant has a storage quota and a quota of read bytes, and exceeds the first. For 5 s
it overwrites existing rows with values of the same size, which docs/quotas.md permits, and
reads nothing. No fault. CONTROL=1 sets a storage quota that the tenant does not exceed.
"""

import json
import os
import time
from typing import Any

from harness import Cluster, Outcome, get_error_code, run_scenario, wait_until, write_random_rows

ROW_KEYS = [b"row%03d" % index for index in range(100)]
VALUE_BYTES = 20_000
READ_BYTES_PER_SECOND = 100_000
WRITE_SECONDS = 5
READ_TIMEOUT_SECONDS = 60


def is_over_storage_quota(cluster: Cluster) -> bool:
    tenants = json.loads(cluster.run_command("tenant", "list", "--json"))
    return any(tenant["over_storage_quota"] for tenant in tenants)


def read_small_row(tenant: Any) -> None:
    transaction = tenant.create_transaction()
    while code := get_error_code(lambda: transaction.get(b"small").wait()):
        transaction.on_error(code).wait()


def run_quota_scenario(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    cluster.run_command("tenant", "create", "shop")
    tenant = cluster.open_database(READ_TIMEOUT_SECONDS).open_tenant(b"shop")
    write_random_rows(tenant, ROW_KEYS, VALUE_BYTES)
    write_random_rows(tenant, [b"small"], 1)
    is_control = os.environ.get("CONTROL") == "1"
    options = ("--storage", "100GB" if is_control else "1MB")
    options += ("--read-bytes-per-second", str(READ_BYTES_PER_SECOND))
    cluster.run_command("tenant", "quota", "shop", *options)
    wait_until(lambda: is_control or is_over_storage_quota(cluster), "the storage quota's verdict")
    read_small_row(tenant)

    commit_count = 0
    deadline = time.monotonic() + WRITE_SECONDS
    while time.monotonic() < deadline:
        write_random_rows(tenant, [ROW_KEYS[commit_count % len(ROW_KEYS)]], VALUE_BYTES)
        commit_count += 1

    start_time = time.monotonic()
    code = get_error_code(lambda: read_small_row(tenant))
    read_seconds = time.monotonic() - start_time
    return Outcome(
        code == 0 and read_seconds < 5,
        f"after {commit_count} blind overwrites in {WRITE_SECONDS} s, a read of one byte ends with "
        f"code {code} after {read_seconds:.1f} s; the overwritten values are "
        f"{commit_count * VALUE_BYTES / READ_BYTES_PER_SECOND:.0f} s of the read quota",
    )


run_scenario(run_quota_scenario, memory_mib=512)
