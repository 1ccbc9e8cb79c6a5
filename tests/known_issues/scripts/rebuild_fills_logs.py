"""The rebuild after one storage node's failure fills the logs, and the tenants of other teams
get disk_full.

Trigger: one storage node is wiped, and copies 120 MB from a teammate at 1 MB/s. A tenant of the
other team overwrites 5 MB/s, and the log disks have 800 MB. CONTROL=1 leaves the node down. A
copy of 400 GB holds the logs for 11 minutes plus 13 to 33 minutes of verification at 500 to 200
MB/s, and for the whole rebuild if the member had a damaged or trimmed copy.
"""

import os
import threading
import time
from collections import Counter
from typing import Any

import fdb
from harness import Cluster, Outcome, get_error_code, run_scenario, wait_until, write_random_rows
from support_fleet import Fleet
from support_operator import IS_CONTROL, get_node_index
from support_sizes_disks import (
    count_segment_bytes,
    make_disk_environment,
    print_progress,
    write_megabytes,
)

LOG_INDEXES = range(3, 6)
LOG_DISK_BYTES = 800_000_000
WRITTEN_BYTES_PER_SECOND = 5e6


def find_members(tenant: Any) -> set[int]:
    transaction = tenant.create_transaction()
    addresses = fdb.locality.get_addresses_for_key(transaction, b"0").wait()
    return {get_node_index(address.decode()) for address in addresses}


def overwrite_rows(tenant: Any) -> None:
    while True:
        end_time = time.monotonic() + 500_000 / WRITTEN_BYTES_PER_SECOND
        get_error_code(
            lambda: write_random_rows(tenant, [b"%d" % row for row in range(5)], 100_000)
        )
        time.sleep(max(end_time - time.monotonic(), 0))


def run(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster, stateless_count=3, log_count=3, storage_count=6)
    shim = cluster.build_shim("small_disk_shim")
    fleet.start_nodes(LOG_INDEXES, {"LD_PRELOAD": shim, "DISK_BYTES": str(LOG_DISK_BYTES)})
    fleet.create_database()
    names = [f"tenant-{number}" for number in range(16)]
    cluster.run_command("tenant", "create", *names)
    database = cluster.open_database(20)
    tenants = [database.open_tenant(name.encode()) for name in names]
    for tenant in tenants:
        write_megabytes(tenant, 15)
    time.sleep(10)  # Shard moves end.
    members = find_members(tenants[0])
    writer, quiet, *_ = (tenant for tenant in tenants if not find_members(tenant) & members)
    victim = max(members)
    wait_until(lambda: cluster.count_table_bytes(victim) > 90e6, "90 MB of tables")
    threading.Thread(target=overwrite_rows, args=(writer,), daemon=True).start()

    cluster.wipe_nodes([victim])
    if not IS_CONTROL:
        fleet.start_nodes(
            [victim], make_disk_environment(cluster, "/storage/transfer/", write_rate=1e6)
        )
    start_time = time.monotonic()
    error_times: list[float] = []
    error_counts: Counter[int] = Counter()
    while (elapsed_seconds := time.monotonic() - start_time) < 90:
        if code := get_error_code(
            lambda: write_random_rows(quiet, [os.urandom(4).hex().encode()], 10)
        ):
            error_times.append(elapsed_seconds)
            error_counts[code] += 1
        time.sleep(1)
    print_progress(f"{cluster.get_status()['problems']} {find_members(quiet)} {victim}")
    if victim in find_members(quiet):
        raise RuntimeError("expected the quiet tenant to stay on the other team")
    period = f" from {error_times[0]:.0f} to {error_times[-1]:.0f} s" if error_times else ""
    return Outcome(
        not error_counts,
        f"a quiet tenant of another team had the error counts {dict(error_counts)}{period} of "
        "the 90 s after "
        f"the wipe; a log had {count_segment_bytes(cluster, LOG_INDEXES[0]) / 1e6:.0f} MB of "
        "segments",
    )


run_scenario(run, memory_mib=256)
