"""Packet loss in front of one node's port stops all commits for over 5 s, if it is the
controller.

Trigger: five machines in five zones, fully replicated, with about 40 commits/s. The connections
that other nodes open to the controller's port pass a policer, which drops all above 30 kB/s.
Its own connections, all clients and the other four machines are healthy. If the controller
changes before a long gap, the script removes the fault, and applies it to the next controller,
at most ATTEMPT_COUNT times. CONTROL=1 applies the policer to a node with a log. Needs root.
"""

import subprocess
import time

from harness import Cluster, Outcome, run_scenario, wait_until
from support_core_zones import IS_CONTROL, CounterClient, find_nodes, get_index
from support_firewall import Firewall
from support_links import make_rules, set_rules

NODE_COUNT = 5
ATTEMPT_COUNT = 5
FAULT_SECONDS = 25
POLICER_RULE = "limit rate over 30 kbytes/second drop"
MAX_GAP_SECONDS = 5


def run(cluster: Cluster) -> Outcome:
    Firewall(cluster)
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    set_rules([])
    cluster.start_nodes(range(NODE_COUNT), zone_count=NODE_COUNT)
    cluster.create_database()
    clients = [CounterClient(cluster, f"counter-{index}", 0.05) for index in range(2)]
    figures = []
    for _ in range(ATTEMPT_COUNT):
        time.sleep(5)  # The controller may improve the role placement after 3 s.
        wait_until(cluster.is_fully_replicated, "full replication")
        status = cluster.get_status()
        victim = get_index(status["controller"])
        if IS_CONTROL:
            victim = next(index for index in find_nodes(status, "log") if index != victim)
        others = [index for index in range(NODE_COUNT) if index != victim]
        recovery_count = cluster.count_log_matches("recovery_completed")
        election_count = cluster.count_log_matches("controller_elected")
        set_rules(make_rules(others, [victim], POLICER_RULE, "connections"))
        begin_time = time.monotonic()
        while time.monotonic() < begin_time + FAULT_SECONDS:
            time.sleep(0.5)
            if cluster.count_log_matches("controller_elected") > election_count:
                time.sleep(2)
                break
        gap_seconds = min(client.get_longest_gap(begin_time) for client in clients)
        set_rules([])
        recovery_count = cluster.count_log_matches("recovery_completed") - recovery_count
        figures.append(f"{gap_seconds:.1f} s ({recovery_count} recoveries)")
        if gap_seconds > MAX_GAP_SECONDS:
            break
    return Outcome(gap_seconds <= MAX_GAP_SECONDS, f"longest commit gaps: {', '.join(figures)}")


run_scenario(run, memory_mib=256)
