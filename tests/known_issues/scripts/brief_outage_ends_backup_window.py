"""Mount outages of milliseconds end the backup's window, although the store has lost nothing.

Trigger: outages of about 1 ms. With CONTROL=1 they last about 1 s.
"""

import json
import os
import time

from harness import Cluster, Outcome, run_scenario
from support_flapping_mount import FlappingMount

IS_CONTROL = os.environ.get("CONTROL") == "1"
DURATION_SECONDS = float(os.environ.get("DURATION_SECONDS", 120))


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    database = cluster.open_database()
    mount = FlappingMount(cluster.directory)
    cluster.run_command("backup", "start", mount.url)

    def count_windows() -> int:
        return len(json.loads(cluster.run_command("backup", "status", "--json"))["windows"])

    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline and count_windows() < 2:
        with mount.inject_outages(*((1, 1) if IS_CONTROL else (0.0005, 0.006))):
            for _ in range(10):
                database[b"key"] = os.urandom(8)
                time.sleep(0.3)
    time.sleep(5)
    event_counts = {
        name: cluster.count_log_matches(name) for name in ("backup_gap", "backup_object_lost")
    }
    return Outcome(
        count_windows() == 1,
        f"{mount.outage_count} outages, {event_counts}: "
        f"{cluster.run_command('backup', 'verify', mount.url)}",
    )


run_scenario(run_test, replica_count=1, memory_mib=256)
