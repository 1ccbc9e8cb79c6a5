"""During a zone's maintenance, /safe-to-stop answers 200 for the last running copy of a team.

Trigger: `maintenance --zone A` is granted. Before A stops, the team's two other storage nodes
die, and the operator starts their drain, as docs/machines.md advises. No spare exists yet. With
CONTROL=1 the dead nodes are not drained, and /safe-to-stop answers 503.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_operator_fleet import IS_CONTROL, Fleet

LAST_COPY_INDEX = 5
LOST_INDEXES = (6, 7)


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in range(5):
        fleet.add_node(index, f"zone-{index}", "stateless,log")
    for index in (LAST_COPY_INDEX, *LOST_INDEXES):
        fleet.add_node(index, f"zone-{index}", "storage")
    cluster.create_database()
    cluster.try_statements("set marker 1").check_returncode()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    fleet.wait_for_full_replication()
    cluster.run_command("maintenance", "--zone", f"zone-{LAST_COPY_INDEX}")
    cluster.kill_nodes(LOST_INDEXES)
    if not IS_CONTROL:
        cluster.try_command("drain", *map(cluster.get_address, LOST_INDEXES), "--timeout", 1)
    time.sleep(15)  # A lost coordinator is replaced after 10 s.

    tolerance = cluster.get_status()["fault_tolerance"]["zones"]
    http_status, body = fleet.fetch_stop_advice(LAST_COPY_INDEX)
    figure = (
        f"fault_tolerance.zones is {tolerance}; /safe-to-stop gave {http_status} {body[:120]!r}"
    )
    if http_status != 200:
        return Outcome(True, figure)
    fleet.stop_nodes([LAST_COPY_INDEX])
    result = cluster.try_statements("get marker", timeout_seconds=15)
    return Outcome(
        result.returncode == 0, f"{figure}; after the stop, a read gave {result.stderr[:80]!r}"
    )


run_scenario(run_test, memory_mib=512)
