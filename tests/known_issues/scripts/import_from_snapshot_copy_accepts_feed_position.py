"""A tenant that moves from a copy of the cluster's disks back to the original accepts the feed
positions of that copy, so a subscriber skips changes without an error.

Trigger: a marked copy of a disk snapshot runs beside the original. The tenant is exported there,
and imported into the original. The subscriber has read a change that followed the export.
CONTROL=1 exports from an independent cluster instead, whose position fails with 10502.
Needs root, for a private network namespace.
"""

import ctypes
import multiprocessing
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import CIRRUSKV, Cluster, Outcome, fdb, run_scenario, run_transaction, wait_until
from support_operator_restore import accept_plan
from support_reports import (
    FEED_POSITION_TRIMMED,
    IS_CONTROL,
    decode_version,
    get_read_version,
    read_changes,
    write_rows,
)

CLONE_NEWNET = 0x40000000


def store_last_position(cluster_file: Path, output_path: Path) -> None:
    tenant = fdb.open(str(cluster_file)).open_tenant(b"shop")
    changes = run_transaction(tenant, lambda transaction: read_changes(transaction, "all", b""))
    output_path.write_bytes(changes[-1][0] + b"\0")


def run_test(cluster: Cluster) -> Outcome:
    url = (cluster.directory / "export").as_uri()
    cluster.start_nodes([0])
    cluster.create_database()
    snapshot = cluster.take_snapshots([0])[0]

    # The copy has the original's address, in another network namespace.
    libc = ctypes.CDLL(None)
    original_namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
    if libc.unshare(CLONE_NEWNET) != 0:
        raise OSError("cannot create a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    copy_file = Path(shutil.copy(cluster.cluster_file, cluster.directory / "copy.cluster"))
    os.environ["FDB_CLUSTER_FILE"] = str(copy_file)
    if IS_CONTROL:
        shutil.rmtree(snapshot)
    else:
        cluster.run_command("mark-restored", "--data-directory", snapshot)
    options = ("--zone", "zone-0", "--data-directory", snapshot, "--memory", "512MiB")
    cluster.start_process(
        CIRRUSKV, "server", "--listen", cluster.get_address(0), *options, stderr=subprocess.DEVNULL
    )
    if IS_CONTROL:
        cluster.create_database()
    else:
        accept_plan(cluster)
    cluster.run_command("tenant", "create", "shop")
    cluster.run_command("feed", "create", "shop", "all", "--prefix", "config/")
    cluster.run_command("tenant", "export", "shop", url)
    time.sleep(25)
    cluster.try_statements("set config/lost 1", "shop").check_returncode()
    position_path = cluster.directory / "position"
    subscriber = multiprocessing.get_context("fork").Process(
        target=store_last_position, args=(copy_file, position_path)
    )
    subscriber.start()
    wait_until(lambda: position_path.exists() and position_path.read_bytes(), "a position")
    subscriber.kill()
    position = position_path.read_bytes()

    if libc.setns(original_namespace, CLONE_NEWNET) != 0:
        raise OSError("cannot return to the original network namespace")
    os.environ["FDB_CLUSTER_FILE"] = str(cluster.cluster_file)
    cluster.run_command("tenant", "import", url, "shop")
    tenant = cluster.open_database().open_tenant(b"shop")
    write_rows(tenant, {b"config/new%d" % index: b"1" for index in range(10)})
    wait_until(lambda: get_read_version(tenant) > decode_version(position), "a later version")
    write_rows(tenant, {b"config/last": b"1"})
    try:
        changes = run_transaction(tenant, lambda tr: read_changes(tr, "all", position))
    except fdb.FDBError as error:
        return Outcome(error.code == FEED_POSITION_TRIMMED, f"error {error.code}")
    return Outcome(False, f"expected error 10502, got {len(changes)} of the feed's 11 changes")


run_scenario(run_test, replica_count=1, memory_mib=512)
