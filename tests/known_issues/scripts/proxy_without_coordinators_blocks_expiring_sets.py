"""A commit proxy that cannot connect to most coordinators blocks every set with a time to live.

Trigger: five storage machines, which are the coordinators, three log machines and three
stateless ones. The commit proxy's machine cannot open connections to three of the coordinators.
All coordinators run, with correct clocks. CONTROL=1 blocks only one of them. Needs root.
"""

import time

import fdb
from harness import Cluster, Outcome, run_scenario, run_transaction
from support_core_zones import IS_CONTROL, find_nodes
from support_firewall import Firewall
from support_links import make_rules, set_rules

COORDINATOR_INDEXES = range(5)
DETECTION_SECONDS = 15
TIMEOUT_SECONDS = 20


def run(cluster: Cluster) -> Outcome:
    Firewall(cluster)
    set_rules([])
    cluster.write_cluster_file(cluster.cluster_file, COORDINATOR_INDEXES)
    cluster.start_nodes(COORDINATOR_INDEXES, "storage", zone_count=11)
    cluster.start_nodes(range(5, 8), "log", zone_count=11)
    cluster.start_nodes(range(8, 11), "stateless", zone_count=11)
    cluster.create_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    database = cluster.open_database(TIMEOUT_SECONDS)

    def try_set(time_to_live_ms: bytes) -> str:
        def set_key(transaction) -> None:
            transaction[b"\xff\xff/transaction/ttl_ms"] = time_to_live_ms
            transaction[b"session"] = b"value"

        try:
            run_transaction(database, set_key)
        except fdb.FDBError as error:
            return f"error {error.code}"
        return "committed"

    if (result := try_set(b"600000")) != "committed":
        raise RuntimeError(f"expected a commit before the fault, got {result}")
    status = cluster.get_status()
    blocked_indexes = find_nodes(status, "coordinator")[: 1 if IS_CONTROL else 3]
    set_rules(
        make_rules(find_nodes(status, "commit_proxy"), blocked_indexes, "drop", "connections")
    )
    time.sleep(DETECTION_SECONDS)
    plain_result, expiring_result = try_set(b"0"), try_set(b"600000")
    status = cluster.get_status()
    return Outcome(
        expiring_result == "committed",
        f"from {DETECTION_SECONDS} s after the block, with timeout {TIMEOUT_SECONDS} s: a plain "
        f"set: {plain_result}; a set with a time to live: {expiring_result}; fully_replicated "
        f"{status['fully_replicated']}; problems {status['problems']}",
    )


run_scenario(run, memory_mib=256)
