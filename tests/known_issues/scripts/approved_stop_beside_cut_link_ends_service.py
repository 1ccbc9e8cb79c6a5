"""With one cut link between two of four machines, the approved stop of the controller ends service.

Trigger: four machines, and so four coordinators. The connections between two machines without the
controller are dropped. The cluster stays fully replicated, and /safe-to-stop approves the
controller's zone, which is stopped with SIGTERM. The fourth machine wins every election, but the
other two never register with it. CONTROL=1 leaves the link working. Needs root.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_core_zones import CounterClient
from support_firewall import Firewall
from support_links import make_rules, set_rules
from support_operator_fleet import IS_CONTROL, Fleet

MAX_GAP_SECONDS = 5
NODE_COUNT = 4


def run_test(cluster: Cluster) -> Outcome:
    Firewall(cluster)
    set_rules([])
    fleet = Fleet(cluster)
    for index in range(NODE_COUNT):
        fleet.add_node(index, f"zone-{index}")
    cluster.create_database()
    time.sleep(6)  # The controller may improve the role placement after 3 s.
    fleet.wait_for_full_replication()
    client = CounterClient(cluster, "counter")
    (controller_index,) = fleet.list_role_indexes("controller")
    first, second, _ = (index for index in range(NODE_COUNT) if index != controller_index)
    if not IS_CONTROL:
        rules = make_rules([first], [second], "drop", "connections")
        set_rules(rules + make_rules([second], [first], "drop", "connections"))
    time.sleep(15)
    status = cluster.get_status()
    http_status, body = fleet.fetch_stop_advice(controller_index)
    figure = (
        f"`status` said that {status['fault_tolerance']['zones']} zone may fail, with the problems "
        f"{status['problems']}; /safe-to-stop gave {http_status} {body!r}"
    )
    if http_status != 200:
        return Outcome(True, figure)
    stop_time = time.monotonic()
    fleet.stop_nodes([controller_index])
    time.sleep(40)
    gap_seconds = client.get_longest_gap(stop_time)
    return Outcome(
        gap_seconds < MAX_GAP_SECONDS,
        f"{figure}; after the stop, no commit for {gap_seconds:.1f} s of 40 s; "
        + fleet.describe_problems(200),
    )


run_scenario(run_test, memory_mib=512)
