"""After `disk_full`, clearing nearly all bytes with single-key clears must permit growth again."""

import itertools
import os
import shutil
import time
from typing import Any

from harness import Cluster, Outcome, get_error_code, poll_until, run_scenario, run_transaction
from support_stress import mount_small_disks

STORAGE_NODES = range(3, 6)
DISK_MIB = 500
TENANT_NAMES = [f"tenant{index}" for index in range(24)]
RECORDS_PER_COMMIT = 20
BODY_BYTES = 50_000
FIELD_COUNT = 10  # Small rows of each record, which remain.
DISK_FULL = 10_000
MAX_LOAD_SECONDS = 300
# docs/operations.md gives about a minute. A team may keep refusing for 5 minutes after that.
RECLAIM_SECONDS = int(os.environ.get("RECLAIM_SECONDS", 120))


def write_records(transaction: Any, prefixes: list[bytes]) -> None:
    for prefix in prefixes:
        transaction.set(prefix + b"/body", os.urandom(BODY_BYTES))
        for field_index in range(FIELD_COUNT):
            transaction.set(prefix + b"/field%d" % field_index, b"value")


def clear_bodies(transaction: Any, prefixes: list[bytes]) -> None:
    for prefix in prefixes:
        transaction.clear(prefix + b"/body")


def get_max_used_mib(cluster: Cluster) -> int:
    directories = map(cluster.get_data_directory, STORAGE_NODES)
    return max(shutil.disk_usage(directory).used >> 20 for directory in directories)


def load_until_refused(tenants: list[Any]) -> list[tuple[Any, list[bytes]]]:
    """Returns the committed records, once every tenant has been refused for 20 s."""
    commits = []
    start_time = last_commit_time = time.monotonic()
    for tenant in itertools.cycle(tenants):
        prefixes = [os.urandom(8).hex().encode() for _ in range(RECORDS_PER_COMMIT)]
        error_code = get_error_code(
            lambda: run_transaction(
                tenant, lambda transaction: write_records(transaction, prefixes)
            )
        )
        if error_code == 0:
            commits.append((tenant, prefixes))
            last_commit_time = time.monotonic()
        elif error_code != DISK_FULL:
            raise RuntimeError(f"a commit failed with error code {error_code}")
        elif time.monotonic() - last_commit_time > 20:
            break
        if time.monotonic() - start_time > MAX_LOAD_SECONDS:
            raise TimeoutError(f"the disks are not full after {MAX_LOAD_SECONDS} s")
        time.sleep(0.1 if error_code else 0)
    return commits


def reproduce_defect(cluster: Cluster) -> Outcome:
    with mount_small_disks(cluster, STORAGE_NODES, DISK_MIB):
        cluster.start_nodes(range(3), "stateless,log")
        cluster.start_nodes(STORAGE_NODES, "storage")
        cluster.create_database()
        cluster.run_command("tenant", "create", *TENANT_NAMES)
        database = cluster.open_database()
        tenants = [database.open_tenant(name.encode()) for name in TENANT_NAMES]
        commits = load_until_refused(tenants)
        full_mib = get_max_used_mib(cluster)

        if os.environ.get("CONTROL"):
            for tenant in tenants:
                tenant.clear_range(b"", b"\xff")
        else:
            for tenant, prefixes in commits:
                run_transaction(tenant, lambda transaction: clear_bodies(transaction, prefixes))
        start_time = time.monotonic()

        def count_refused_tenants() -> int:
            return sum(bool(get_error_code(lambda: tenant.set(b"key", b""))) for tenant in tenants)

        has_reclaimed = poll_until(
            lambda: get_max_used_mib(cluster) < full_mib / 4 or count_refused_tenants() == 0,
            RECLAIM_SECONDS,
        )
        rows = [row for tenant in tenants for row in tenant.get_range(b"", b"\xff")]
        live_mib = sum(len(row.key) + len(row.value) for row in rows) / 2**20
        return Outcome(
            has_reclaimed,
            f"{time.monotonic() - start_time:.0f} s after clearing, {live_mib:.1f} MiB are live; a "
            f"disk uses {get_max_used_mib(cluster)} MiB, and used {full_mib} MiB before; "
            f"{count_refused_tenants()} of {len(tenants)} tenants are refused; "
            f"problems {cluster.get_status()['problems']}",
        )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
