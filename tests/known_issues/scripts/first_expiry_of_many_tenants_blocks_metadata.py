"""The first sets with a time to live of 4,000 tenants wait in one queue, and block all
metadata.

Trigger: each of 4,000 tenants commits its first set with a time to live, as when an application
that all of them use starts to expire its sessions. CONTROL=1 commits the same sets without a
time to live.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import fdb
from harness import Cluster, Outcome, get_error_code, run_scenario, write_random_rows
from support_operator import IS_CONTROL

TENANT_COUNT = int(os.environ.get("TENANT_COUNT", 4000))
QUOTA_BYTES = 1_000_000
COMMIT_BYTES = 100_000
COMMIT_INTERVAL_SECONDS = 0.1
STORAGE_QUOTA_EXCEEDED = 2225
MAX_OVERSHOOT_SECONDS = 4
MAX_CREATION_SECONDS = 5


def commit_in_all_tenants(tenants: list[Any]) -> float:
    """Commits one set in each tenant, with the usual retries. Returns the duration."""
    start_time = time.monotonic()
    transactions = [tenant.create_transaction() for tenant in tenants]
    while transactions:
        for transaction in transactions:
            if not IS_CONTROL:
                transaction.set(b"\xff\xff/transaction/ttl_ms", b"3600000")
            transaction.set(b"session", b"1")
        commits = [(transaction, transaction.commit()) for transaction in transactions]
        retries = []
        for transaction, commit in commits:
            if code := get_error_code(commit.wait):
                retries.append((transaction, transaction.on_error(fdb.FDBError(code))))
        transactions = [transaction for transaction, retry in retries if retry.wait() is None]
    return time.monotonic() - start_time


def write_until_refusal(tenant: Any) -> int:
    """Returns the bytes that were committed before the first storage_quota_exceeded."""
    for index in range(600):
        code = get_error_code(lambda: write_random_rows(tenant, [b"%d" % index], COMMIT_BYTES))
        if code == STORAGE_QUOTA_EXCEEDED:
            break
        time.sleep(COMMIT_INTERVAL_SECONDS)
    return index * COMMIT_BYTES


def run(cluster: Cluster) -> Outcome:
    cluster.create_two_tenant_database()
    cluster.run_command("tenant", "quota", "noisy", "--storage", QUOTA_BYTES)
    names = [f"tenant-{index}" for index in range(TENANT_COUNT)]
    cluster.run_command("tenant", "create", *names)
    database = cluster.open_database(170)
    tenants = [database.open_tenant(name.encode()) for name in names]

    with ThreadPoolExecutor() as executor:
        first_sets = executor.submit(commit_in_all_tenants, tenants)
        time.sleep(0.5)
        growth = executor.submit(write_until_refusal, database.open_tenant(b"noisy"))
        start_time = time.monotonic()
        creation = cluster.try_command("tenant", "create", "new")
        creation_seconds = time.monotonic() - start_time
    overshoot_seconds = (growth.result() - QUOTA_BYTES) / COMMIT_BYTES * COMMIT_INTERVAL_SECONDS
    return Outcome(
        overshoot_seconds < MAX_OVERSHOOT_SECONDS
        and creation.returncode == 0
        and creation_seconds < MAX_CREATION_SECONDS,
        f"the first sets of {TENANT_COUNT} tenants took {first_sets.result():.1f} s; a neighbor "
        f"stored {growth.result() / QUOTA_BYTES:.1f} times its quota, which is "
        f"{overshoot_seconds:.1f} s of its writes too much; `tenant create` exited "
        f"{creation.returncode} after {creation_seconds:.1f} s {creation.stderr}",
    )


run_scenario(run)
