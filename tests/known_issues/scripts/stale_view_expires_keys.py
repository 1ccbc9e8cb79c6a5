"""A storage node that misses the acceptance of a backward clock step deletes keys early.

Trigger: all wall clocks are two days behind for about 70 s. Two storage nodes are paused from
shortly before the cluster accepts the step until shortly after the clocks are corrected. The boot
clocks keep the elapsed time, and no machine reboots. CONTROL=1 leaves out the pause. Each resumed
node races with the arrival of the new view, so PAUSED_COUNT=1 fails less often.
"""

import os
import signal
import time

from harness import Cluster, Outcome, run_scenario, run_transaction, wait_until
from support_services_common import IS_CONTROL, list_absent_keys, write_keys

KEYS = [b"session/%04d" % index for index in range(1000)]
LIFETIME_SECONDS = 86_400
PAUSED_INDEXES = [] if IS_CONTROL else range(3, 3 + int(os.environ.get("PAUSED_COUNT", 2)))


def run(cluster: Cluster) -> Outcome:
    offset_file = cluster.directory / "offset"
    environment = {
        "LD_PRELOAD": cluster.build_shim("wall_clock_offset"),
        "WALL_CLOCK_OFFSET_FILE": str(offset_file),
    }
    cluster.start_nodes(range(3), "stateless,log", environment=environment)
    cluster.start_nodes(range(3, 6), "storage", environment=environment)
    cluster.create_database()
    database = cluster.open_database()
    write_keys(database, [b"earlier"], LIFETIME_SECONDS)
    time.sleep(5)

    offset_file.write_text(str(-2 * LIFETIME_SECONDS))
    time.sleep(55)
    if cluster.count_log_matches("clock_step_accepted"):
        raise RuntimeError("expected no accepted step within 55 s")
    pause_time = time.monotonic()
    for index in PAUSED_INDEXES:
        cluster.nodes[index].send_signal(signal.SIGSTOP)
    wait_until(lambda: cluster.count_log_matches("clock_step_accepted"), "the acceptance", 60)
    time.sleep(3)
    write_keys(database, KEYS, LIFETIME_SECONDS)
    write_time = time.monotonic()
    time.sleep(1)
    offset_file.unlink()
    time.sleep(2)
    for index in PAUSED_INDEXES:
        cluster.nodes[index].send_signal(signal.SIGCONT)
    pause_seconds = 0 if IS_CONTROL else time.monotonic() - pause_time
    time.sleep(5)
    lost_keys = run_transaction(database, lambda transaction: list_absent_keys(transaction, KEYS))
    return Outcome(
        not lost_keys,
        f"{len(lost_keys)} of {len(KEYS)} keys with a lifetime of {LIFETIME_SECONDS} s are gone "
        f"{time.monotonic() - write_time:.0f} s after their commit; pause of {pause_seconds:.0f} s",
    )


run_scenario(run, memory_mib=256)
