"""`restore` without --version exits 0 with an old state if its listing meets a brief mount outage.

An earlier outage has left a manifest below the mount point. find_chain_end() lists that directory,
reads the manifest of the same name from the returned mount, and passes its identity check.

Trigger: outages of about 1 ms during the backup, and during the restore. With CONTROL=1 the
manifests below the mount point are deleted before the restores.
"""

import os
import shutil
import time
from collections import Counter

from harness import Cluster, Outcome, run_scenario, wait_until
from support_flapping_mount import FlappingMount

IS_CONTROL = os.environ.get("CONTROL") == "1"
DURATION_SECONDS = float(os.environ.get("DURATION_SECONDS", 90))


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    database = cluster.open_database()
    database[b"key"] = b"old"
    mount = FlappingMount(cluster.directory)
    cluster.run_command("backup", "start", mount.url)
    manifests = cluster.directory / "below" / "backup" / "manifests"
    with mount.inject_outages(0.003, 0.006):
        wait_until(lambda: list(manifests.glob("*/???")), "a manifest below the mount", 150)
    time.sleep(4)
    database[b"key"] = b"new"
    cluster.run_command("backup", "stop")
    if IS_CONTROL:
        shutil.rmtree(manifests)

    results: Counter[str] = Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        with mount.inject_outages(0.001, 0.012):
            result = cluster.try_command(
                "restore", mount.url, "--tenant", "default", "--as", "copy"
            )
        results[result.stderr.split(": ")[1] if result.returncode else "success"] += 1
        if result.returncode != 0:
            continue
        if (value := database.open_tenant(b"copy")[b"key"]) != b"new":
            return Outcome(False, f"expected b'new', got {value!r}: {result.stdout} {results}")
        cluster.run_command("tenant", "delete", "--force", "copy")
    return Outcome(True, f"each restore has the last commit, or has failed: {results}")


run_scenario(run_test, replica_count=1, memory_mib=256)
