"""A drain of all coordinators during a brief forward step of the wall clocks deletes keys
early.

Trigger: three machines are replaced by three new ones with one `cirruskv drain`. All wall
clocks are two days ahead until 5 s after the coordinators have changed. No machine reboots, and
no node fails. CONTROL=1 leaves out the step. CONTROL=2 keeps the step, and leaves out the
drain.
"""

import os
import time

from harness import Cluster, Outcome, poll_until, run_scenario, run_transaction
from support_services_common import list_absent_keys, write_keys

CONTROL = os.environ.get("CONTROL")
KEYS = [b"session/%d" % index for index in range(1000)]
LIFETIME_SECONDS = 86_400
OFFSET_SECONDS = 2 * LIFETIME_SECONDS


def list_coordinators(cluster: Cluster) -> set[str]:
    nodes = cluster.get_status().get("nodes", [])
    return {node["address"] for node in nodes if "coordinator" in node["roles"]}


def run(cluster: Cluster) -> Outcome:
    offset_file = cluster.directory / "offset"
    environment = {
        "LD_PRELOAD": cluster.build_shim("wall_clock_offset"),
        "WALL_CLOCK_OFFSET_FILE": str(offset_file),
    }
    cluster.start_nodes(range(3), environment=environment)
    cluster.create_database()
    database = cluster.open_database()
    write_keys(database, KEYS, LIFETIME_SECONDS)
    cluster.start_nodes(range(3, 6), environment=environment)
    time.sleep(8)
    old_coordinators = list_coordinators(cluster)

    begin_time = time.monotonic()
    if CONTROL != "1":
        offset_file.write_text(str(OFFSET_SECONDS))
    time.sleep(2)
    if CONTROL != "2":
        cluster.start_process(
            os.environ["BUILD_DIRECTORY"] + "/bin/cirruskv", "drain", *old_coordinators
        )
        if not poll_until(lambda: list_coordinators(cluster) - old_coordinators, 30):
            raise RuntimeError("expected new coordinators within 30 s")
    time.sleep(5)
    offset_file.unlink(missing_ok=True)
    step_seconds = time.monotonic() - begin_time
    time.sleep(2)
    lost_keys = run_transaction(database, lambda transaction: list_absent_keys(transaction, KEYS))
    return Outcome(
        not lost_keys,
        f"{len(lost_keys)} of {len(KEYS)} keys with a lifetime of {LIFETIME_SECONDS} s are gone "
        f"after {step_seconds:.0f} s; coordinators {sorted(old_coordinators)} became "
        f"{sorted(list_coordinators(cluster))}",
    )


run_scenario(run, memory_mib=512)
