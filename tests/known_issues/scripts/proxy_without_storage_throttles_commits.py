"""A commit proxy that cannot connect to storage admits about 15 commits/s, and is never
replaced.

Trigger: three stateless, three log and three storage machines. One tenant writes 5,000-byte
values at up to 900 commits/s. The commit proxy's machine then cannot open connections to the
storage machines, as with a missing egress rule. Storage follows the logs, and serves clients.
CONTROL=1 blocks the same connections of the controller's machine instead. Needs root.
"""

import threading
import time

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_core_zones import IS_CONTROL, find_nodes
from support_firewall import Firewall
from support_links import make_rules, set_rules

WRITER_COUNT = 50
VALUE = b"x" * 5000
STORAGE_INDEXES = range(6, 9)
DETECTION_SECONDS = 10
MEASUREMENT_SECONDS = 20
MAX_LATENCY_SECONDS = 5


def run(cluster: Cluster) -> Outcome:
    Firewall(cluster)
    set_rules([])
    for first_index, role in ((0, "stateless"), (3, "log"), (6, "storage")):
        cluster.start_nodes(range(first_index, first_index + 3), role, zone_count=9)
    cluster.create_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    database = cluster.open_database(120)
    latencies: list[float] = []

    def write_key(key: bytes) -> None:
        while True:
            begin_time = time.monotonic()
            run_transaction(database, lambda transaction: transaction.set(key, VALUE))
            latencies.append(time.monotonic() - begin_time)
            time.sleep(0.05)

    def measure_commits(seconds: float) -> tuple[float, float]:
        """Returns the commit rate and the maximum latency."""
        latencies.clear()
        time.sleep(seconds)
        return len(latencies) / seconds, max(latencies, default=seconds)

    for index in range(WRITER_COUNT):
        threading.Thread(target=write_key, args=(b"key-%d" % index,), daemon=True).start()
    initial_rate, _ = measure_commits(4)
    victims = find_nodes(cluster.get_status(), "controller" if IS_CONTROL else "commit_proxy")
    set_rules(make_rules(victims, STORAGE_INDEXES, "drop", "connections"))
    time.sleep(DETECTION_SECONDS)
    rate, max_latency = measure_commits(MEASUREMENT_SECONDS)
    status = cluster.get_status()
    return Outcome(
        max_latency < MAX_LATENCY_SECONDS and rate > initial_rate / 5,
        f"{initial_rate:.0f} commits/s before, and {rate:.0f} from {DETECTION_SECONDS} s after the "
        f"block; the slowest took {max_latency:.1f} s; fully_replicated "
        f"{status['fully_replicated']}; problems {status['problems']}",
    )


run_scenario(run, memory_mib=256)
