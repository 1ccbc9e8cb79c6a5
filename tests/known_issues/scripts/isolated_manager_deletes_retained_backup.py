"""An isolated backup manager that has seen a full store deletes by its outdated retention.

Trigger: the store fills, and the distributor's node is then cut off from the other nodes, but not
from the store. The operator frees space, and `backup start --retention 7d` exits 0. The former
manager keeps its `disk_full` error and its retention of 40 s, and deletes the earlier windows.
CONTROL=1 cuts off no node. Needs root, for private network and mount namespaces.
"""

import ctypes
import subprocess
import time
from pathlib import Path

from harness import Cluster, Outcome, run_scenario, wait_until
from support_backup_tools import IS_CONTROL, get_backup_status, read_rows, write_row
from support_firewall import Firewall
from support_links import CLIENT, make_rules, set_rules
from support_operator_fleet import Fleet

CLONE_NEWNS = 0x20000
NODE_COUNT = 5
RETENTION_SECONDS = 40


def run_backup(cluster: Cluster, store: Path) -> Outcome:
    Firewall(cluster)
    set_rules([])
    cluster.start_nodes(range(NODE_COUNT), zone_count=NODE_COUNT)
    cluster.create_database()
    database = cluster.open_database()
    url = f"file://{store}/backup"
    write_row(database, b"key", b"first window")
    cluster.run_command("backup", "start", url, "--retention", f"{RETENTION_SECONDS}s")
    version = get_backup_status(cluster)["latest_version"]
    cluster.run_command("backup", "stop")
    write_row(database, b"key", b"second window")
    cluster.run_command("backup", "start", url)
    start_time = time.monotonic()

    subprocess.run(["dd", "if=/dev/zero", f"of={store}/other", "bs=4k"], capture_output=True)
    wait_until(lambda: "No space" in str(get_backup_status(cluster)["error"]), "ENOSPC")
    (manager_index,) = Fleet(cluster).list_role_indexes("distributor")
    if not IS_CONTROL:
        others = [index for index in (*range(NODE_COUNT), CLIENT) if index != manager_index]
        rules = make_rules([manager_index], others, "drop", "packets")
        set_rules(rules + make_rules(others, [manager_index], "drop", "packets"))
    time.sleep(5)
    (store / "other").unlink()
    cluster.run_command("backup", "start", url, "--retention", "7d")
    raise_seconds = time.monotonic() - start_time
    first_window = get_backup_status(cluster)["windows"][0]
    if not first_window["earliest_version"] <= version <= first_window["latest_version"]:
        raise RuntimeError(f"expected version {version} in the first window, got {first_window}")

    time.sleep(100 - raise_seconds)
    options = ("--tenant", "default", "--as", "copy", "--version", version)
    result = cluster.try_command("restore", url, *options)
    rows = read_rows(database.open_tenant(b"copy")) if result.returncode == 0 else result.stderr
    status = get_backup_status(cluster)
    return Outcome(
        rows == {b"key": b"first window"},
        f"the retention became {status['retention_seconds']} s after {raise_seconds:.0f} s; after "
        f"100 s {len(status['windows'])} windows are listed, and the first one restores as {rows}",
    )


def run_with_small_store(cluster: Cluster) -> Outcome:
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise OSError("cannot create a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    store = cluster.directory / "store"
    store.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", store], check=True)
    try:
        return run_backup(cluster, store)
    finally:
        cluster.kill_processes()
        subprocess.run(["umount", store], check=True)


run_scenario(run_with_small_store, memory_mib=512)
