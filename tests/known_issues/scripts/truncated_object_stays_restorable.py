"""`backup status` lists versions whose restore fails, until the audit reads a truncated object.

Trigger: an object of mutations loses its last byte after 45 s, when it is no longer among the 32
recent manifests. The listings do not detect that, and the reads check about eight objects a
second, newest first, so the delay grows with the length of the chain.
"""

import os
import time

from harness import Cluster, Outcome, poll_until, run_scenario
from support_backup_tools import get_backup_status, get_backup_url, write_row
from support_sizes_disks import CommitProbe

DETECTION_SECONDS = 20


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    database = cluster.open_database()
    url = get_backup_url(cluster)
    cluster.run_command("backup", "start", url)
    data_directory = cluster.directory / "backup" / "data"
    time.sleep(3)
    earlier_paths = set(data_directory.glob("*/*"))
    write_row(database, b"key", b"value")
    time.sleep(3)
    paths = set(data_directory.glob("*/*")) - earlier_paths
    object_path = min(path for path in paths if path.suffix != ".tmp")
    CommitProbe(database, interval_seconds=0.2)
    time.sleep(42)

    os.truncate(object_path, object_path.stat().st_size - 1)
    poll_until(lambda: cluster.count_log_matches("backup_object_lost") > 0, DETECTION_SECONDS)
    time.sleep(2)  # The next manifest records a loss.
    version = get_backup_status(cluster)["windows"][0]["latest_version"]
    options = ("--tenant", "default", "--as", "copy", "--version", version)
    restore = cluster.try_command("restore", url, *options)
    return Outcome(
        restore.returncode == 0,
        f"{DETECTION_SECONDS} s after the truncation, the restore of the listed version {version} "
        f"exits {restore.returncode}: {restore.stderr}",
    )


run_scenario(run_test, memory_mib=512)
