"""A restore of a further tenant makes a feed accept a position of an abandoned cluster.

Trigger: one backup is restored twice, tenant by tenant. The second cluster draws a lower
version than the first and refuses the position, until its restore of another tenant with a feed
raises the version above the position. The script repeats restores until the random versions
have that order. CONTROL=1 leaves out the further restores.
"""

import itertools
import time

from harness import Cluster, Outcome, fdb, run_scenario, run_transaction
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

VERSION_GAP = 1 << 42


def apply_changes(tenant: object, rows: Rows, begin_position: bytes) -> bytes:
    changes = run_transaction(tenant, lambda tr: read_changes(tr, "settings", begin_position))
    rows.update((key, value) for _, (_, key, value) in changes)
    return changes[-1][0] + b"\0" if changes else begin_position


def run(cluster: Cluster) -> Outcome:
    database = start_combined_nodes(cluster)
    tenant = create_tenant(cluster, database, "shop")
    create_tenant(cluster, database, "other")
    url = (cluster.directory / "backup").as_uri()
    for name in ("shop", "other"):
        cluster.run_command("feed", "create", name, "settings", "--prefix", "config/")
    cluster.run_command("backup", "start", url)
    write_rows(tenant, {b"config/kept": b"1"})
    wait_for_backup(cluster, get_read_version(tenant))
    cluster.kill_nodes([0])
    indexes = itertools.count(1)

    def restore_shop(is_suitable: object) -> tuple:
        for index in indexes:
            path = create_second_cluster(cluster, index)
            path = path.rename(cluster.directory / f"restored-{index}.cluster")
            cluster.run_command("restore", url, "-C", path, "--tenant", "shop")
            tenant = fdb.open(str(path)).open_tenant(b"shop")
            if is_suitable(get_read_version(tenant)):
                return index, path, tenant
            cluster.kill_nodes([index])

    index, _, tenant = restore_shop(lambda version: 1.3 < version / VERSION_GAP < 1.8)
    cached_rows: Rows = dict(read_rows(tenant))
    write_rows(tenant, {b"config/lost%d" % number: b"1" for number in range(10)})
    position = apply_changes(tenant, cached_rows, b"")
    cluster.kill_nodes([index])

    _, path, tenant = restore_shop(lambda version: version < decode_version(position))
    write_rows(tenant, {b"config/new%d" % number: b"1" for number in range(10)})
    restore_count = 0
    while not IS_CONTROL and get_read_version(tenant) < decode_version(position):
        restore_count += 1
        options = ("--tenant", "other", "--as", f"other{restore_count}")
        cluster.run_command("restore", url, "-C", path, *options)
    write_rows(tenant, {b"config/last": b"1"})
    time.sleep(2)
    try:
        apply_changes(tenant, cached_rows, position)
    except fdb.FDBError as error:
        return Outcome(error.code == FEED_POSITION_TRIMMED, f"error {error.code}")
    rows = read_rows(tenant)
    return Outcome(
        count_differences(cached_rows, rows) == 0,
        f"no error after {restore_count} further restores; the subscriber skipped "
        f"{len(rows.keys() - cached_rows.keys())} changes and keeps "
        f"{len(cached_rows.keys() - rows.keys())} lost rows",
    )


run_scenario(run, replica_count=1, memory_mib=512)
