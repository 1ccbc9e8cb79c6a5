"""/safe-to-stop, `status` and `maintenance` count an idle log node that loses all large packets.

Trigger: nine zones, of which four accept logs. The link to the idle log node drops packets of over
1,400 bytes, as with a wrong MTU. 15 s later a zone with a log is approved, and stopped with
SIGTERM. CONTROL=1 leaves the link working. Needs root.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_core_zones import CounterClient
from support_firewall import Firewall
from support_links import make_rules, set_rules
from support_operator_fleet import IS_CONTROL, Fleet

MAX_GAP_SECONDS = 5
SPARE_INDEX = 8


def run_test(cluster: Cluster) -> Outcome:
    Firewall(cluster)
    set_rules([])
    fleet = Fleet(cluster)
    for index in range(SPARE_INDEX):
        fleet.add_node(index, f"zone-{index}", "stateless,storage" if index < 5 else "log")
    cluster.create_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    fleet.add_node(SPARE_INDEX, f"zone-{SPARE_INDEX}", "log")
    time.sleep(5)
    fleet.wait_for_full_replication()
    client = CounterClient(cluster, "counter")
    if not IS_CONTROL:
        action = "meta length > 1400 drop"
        set_rules(make_rules(range(SPARE_INDEX), [SPARE_INDEX], action, "packets"))
    time.sleep(15)
    status = cluster.get_status()
    index = max(set(fleet.list_role_indexes("log", status)) - {SPARE_INDEX})
    http_status, body = fleet.fetch_stop_advice(index)
    maintenance = cluster.try_command("maintenance", "--zone", f"zone-{index}", "--duration", "5m")
    zone_count = status["fault_tolerance"]["zones"]
    figure = (
        f"`status` said that {zone_count} zone may fail, with the problems {status['problems']}; "
        f"/safe-to-stop gave {http_status} {body!r}; `maintenance` exited {maintenance.returncode}"
    )
    if http_status != 200 and maintenance.returncode != 0 and zone_count == 0:
        return Outcome(True, figure)
    stop_time = time.monotonic()
    fleet.stop_nodes([index])
    time.sleep(25)
    gap_seconds = client.get_longest_gap(stop_time)
    return Outcome(
        gap_seconds < MAX_GAP_SECONDS,
        f"{figure}; after the stop, no commit for {gap_seconds:.1f} s of 25 s; "
        + fleet.describe_problems(300),
    )


run_scenario(run_test, memory_mib=512)
