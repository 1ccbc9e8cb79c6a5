"""`status` says that a zone may fail although the only spare log node has a hung disk.

Trigger: four machines. The disk of the one without a log hangs, which `status` reports. After
the coordinators have shrunk to the other three, `status` says "May fail 1 zone". Then one
machine with a log is killed. CONTROL=1 leaves the disk working.
"""

import time

from harness import Cluster, Outcome, poll_until, run_scenario
from support_core_zones import IS_CONTROL, CounterClient, find_nodes, start_node

MAX_GAP_SECONDS = 5


def get_tolerated_zone_count(cluster: Cluster) -> int:
    return int(cluster.get_status().get("fault_tolerance", {}).get("zones", 0))


def run(cluster: Cluster) -> Outcome:
    shim = cluster.build_shim("disk_stall_shim")
    for index in range(4):
        stall_file = cluster.directory / f"stall-{index}"
        start_node(cluster, index, environment={"LD_PRELOAD": shim, "STALL_FILE": str(stall_file)})
    cluster.create_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    client = CounterClient(cluster, "counter")
    (spare_index,) = set(range(4)) - set(find_nodes(cluster.get_status(), "log"))
    if not IS_CONTROL:
        (cluster.directory / f"stall-{spare_index}").touch()
        time.sleep(45)
    if not poll_until(lambda: get_tolerated_zone_count(cluster) > 0, 45):
        return Outcome(True, "`status` says that no zone may fail")
    status = cluster.get_status()
    cluster.kill_nodes([next(index for index in find_nodes(status, "log") if index != spare_index)])
    kill_time = time.monotonic()
    time.sleep(20)
    gap_seconds = client.get_longest_gap(kill_time)
    return Outcome(
        gap_seconds < MAX_GAP_SECONDS,
        f"`status` said that {status['fault_tolerance']['zones']} zone may fail, with "
        f"fully_replicated {status['fully_replicated']} and the problems {status['problems']}; "
        f"after the kill, no commit for {gap_seconds:.1f} s of 20 s",
    )


run_scenario(run, memory_mib=512)
