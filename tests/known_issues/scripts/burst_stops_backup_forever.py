"""One burst of writes stops a backup for good, although the store works and the cluster is
idle.

Trigger: a backup to a store that takes 2 MB/s on each connection, and 200 MB of writes within a
few seconds. In general: ten seconds of writes to 16 teams need over 60 s on one connection.
CONTROL=1 writes the same rows at 6 MB/s, which is still three times the store's rate.
"""

import os
import time

from harness import (
    BASE_PORT,
    Cluster,
    Outcome,
    poll_until,
    run_scenario,
    run_transaction,
    write_random_rows,
)
from support_limits_store import BACKUP_URL, ObjectStore, get_backup_status
from support_operator import IS_CONTROL

STORE_BYTES_PER_SECOND = 2_000_000
COMMIT_COUNT = 100
ROWS_PER_COMMIT = 20
VALUE_BYTES = 100_000
TOTAL_BYTES = COMMIT_COUNT * ROWS_PER_COMMIT * VALUE_BYTES
TIMEOUT_SECONDS = float(
    os.environ.get("CATCH_UP_SECONDS", 1.5 * TOTAL_BYTES / STORE_BYTES_PER_SECOND)
)


def get_restorable_version(cluster: Cluster) -> int:
    windows = get_backup_status(cluster).get("windows", [])
    return max((window["latest_version"] for window in windows), default=0)


def run(cluster: Cluster) -> Outcome:
    store = ObjectStore(BASE_PORT + 99, 0.05, STORE_BYTES_PER_SECOND)
    cluster.create_two_tenant_database()
    cluster.run_command("backup", "start", BACKUP_URL)
    database = cluster.open_database()
    tenant = database.open_tenant(b"noisy")

    start_time = time.monotonic()
    for commit_index in range(COMMIT_COUNT):
        keys = (b"%d/%d" % (commit_index % 10, index) for index in range(ROWS_PER_COMMIT))
        write_random_rows(tenant, keys, VALUE_BYTES)
        if IS_CONTROL:
            time.sleep(max(0, start_time + commit_index / 3 - time.monotonic()))
    write_seconds = time.monotonic() - start_time
    write_random_rows(database.open_tenant(b"quiet"), [b"later"], 10)
    last_version = run_transaction(database, lambda reader: reader.get_read_version().wait())

    has_caught_up = poll_until(
        lambda: get_restorable_version(cluster) >= last_version, TIMEOUT_SECONDS - write_seconds
    )
    status = get_backup_status(cluster)
    return Outcome(
        has_caught_up,
        f"{TOTAL_BYTES / 1e6:.0f} MB written in {write_seconds:.1f} s; the next commit is "
        f"{'' if has_caught_up else 'not '}restorable after {time.monotonic() - start_time:.0f} s; "
        f"{store.written_bytes / 1e6:.0f} MB uploaded; lag {status.get('lag_seconds'):.0f} s; "
        f"error: {status.get('error')}",
    )


run_scenario(run)
