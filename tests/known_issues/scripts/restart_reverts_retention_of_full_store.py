"""`backup start` without `--retention` returns to a shorter retention, and deletes history.

Trigger: the operator raises the retention while the store is full, which sets it, as `backup
status` confirms. The backup is then stopped, the store gets space, and the backup is started again.
CONTROL=1 leaves the store with space. Needs root, for a tmpfs in a private mount namespace.
"""

import ctypes
import subprocess
import time
from pathlib import Path

from harness import Cluster, Outcome, run_scenario, wait_until
from support_backup_tools import IS_CONTROL, get_backup_status, write_row

CLONE_NEWNS = 0x20000


def run_backup(cluster: Cluster, store: Path) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    url = f"file://{store}/backup"
    write_row(cluster.open_database(), b"key", b"value")
    cluster.run_command("backup", "start", url, "--retention", "10s")
    version = get_backup_status(cluster)["latest_version"]
    if not IS_CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={store}/other", "bs=4k"], capture_output=True)
        wait_until(lambda: "No space" in str(get_backup_status(cluster)["error"]), "ENOSPC")
    cluster.try_command("backup", "start", url, "--retention", "90d")
    raised_seconds = get_backup_status(cluster)["retention_seconds"]
    cluster.try_command("backup", "stop")
    (store / "other").unlink(missing_ok=True)
    restart = cluster.try_command("backup", "start", url)
    if restart.returncode != 0:
        return Outcome("--retention" in restart.stderr, f"refused: {restart.stderr}")
    retention_seconds = get_backup_status(cluster)["retention_seconds"]
    if retention_seconds != raised_seconds:
        time.sleep(100)
    options = ("--tenant", "default", "--as", "copy", "--version", version)
    result = cluster.try_command("restore", url, *options)
    return Outcome(
        retention_seconds == raised_seconds and result.returncode == 0,
        f"the retention was {raised_seconds} s before the stop, and is {retention_seconds} s after "
        f"the start; the restore of the first version exits {result.returncode}: {result.stderr}",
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


run_scenario(run_with_small_store, replica_count=1, memory_mib=512)
