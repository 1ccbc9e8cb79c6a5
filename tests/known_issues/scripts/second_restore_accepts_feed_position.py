"""After a second restore of one backup, a feed accepts a position of the first restored
cluster.

The subscriber keeps the abandoned cluster's rows, and skips changes of the new one, without
error. CONTROL=1: the subscriber's last position is from the original cluster, and fails with
10502.
"""

import time

from harness import Cluster, Outcome, fdb, run_scenario, run_transaction, wait_until
from support_reports import (
    FEED_POSITION_TRIMMED,
    IS_CONTROL,
    Rows,
    count_differences,
    create_second_cluster,
    create_tenant,
    decode_version,
    get_read_version,
    read_changes,
    read_rows,
    start_combined_nodes,
    wait_for_backup,
    write_rows,
)

ABANDONED_SECONDS = 25


def apply_changes(tenant: object, rows: Rows, begin_position: bytes) -> bytes:
    """Applies the feed's sets from `begin_position` to `rows`. Returns the next position."""
    changes = run_transaction(tenant, lambda tr: read_changes(tr, "settings", begin_position))
    rows.update((key, value) for _, (_, key, value) in changes)
    return changes[-1][0] + b"\0" if changes else begin_position


def restore_cluster(cluster: Cluster, index: int, url: str) -> object:
    cluster_file = create_second_cluster(cluster, index)
    cluster_file = cluster_file.rename(cluster.directory / f"restored-{index}.cluster")
    cluster.run_command("restore", url, "-C", cluster_file)
    return fdb.open(str(cluster_file)).open_tenant(b"shop")


def check_position(cluster: Cluster) -> Outcome:
    tenant = create_tenant(cluster, start_combined_nodes(cluster), "shop")
    url = (cluster.directory / "backup").as_uri()
    cluster.run_command("feed", "create", "shop", "settings", "--prefix", "config/")
    cluster.run_command("backup", "start", url)
    write_rows(tenant, {b"config/kept": b"1"})
    wait_for_backup(cluster, get_read_version(tenant))
    cached_rows: Rows = {}
    position = apply_changes(tenant, cached_rows, b"")
    cluster.kill_nodes([0])

    tenant = restore_cluster(cluster, 10, url)
    time.sleep(ABANDONED_SECONDS)
    write_rows(tenant, {b"config/lost%d" % index: b"1" for index in range(10)})
    if not IS_CONTROL:
        position = apply_changes(tenant, cached_rows, b"")
    cluster.kill_nodes([10])

    tenant = restore_cluster(cluster, 11, url)
    write_rows(tenant, {b"config/new%d" % index: b"1" for index in range(10)})
    wait_until(lambda: get_read_version(tenant) > decode_version(position), "a later version")
    write_rows(tenant, {b"config/last": b"1"})
    try:
        apply_changes(tenant, cached_rows, position)
    except fdb.FDBError as error:
        return Outcome(error.code == FEED_POSITION_TRIMMED, f"error {error.code}")
    rows = read_rows(tenant)
    return Outcome(
        count_differences(cached_rows, rows) == 0,
        f"no error; the subscriber skipped {len(rows.keys() - cached_rows.keys())} changes and "
        f"keeps {len(cached_rows.keys() - rows.keys())} lost rows",
    )


run_scenario(check_position, replica_count=1, memory_mib=1024)
