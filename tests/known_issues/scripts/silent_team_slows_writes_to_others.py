"""While one team is silent, a tenant's writes to its healthy teams slow down for the whole
outage.

Trigger: a tenant lies on two teams, and WRITER_COUNT threads write 5,000-byte values to each.
The three nodes of one team are paused, so they neither answer nor refuse connections, like
machines without power. CONTROL=1 kills them instead, so that they refuse connections.
"""

import signal
import threading
import time

import fdb
from harness import Cluster, Outcome, run_scenario, run_transaction, write_random_rows
from support_core_zones import IS_CONTROL, get_index, signal_nodes

BATCH_COUNT = 120
WRITER_COUNT = 25
VALUE = b"x" * 5000
DETECTION_SECONDS = 10
MEASUREMENT_SECONDS = 15


def find_team_prefixes(cluster: Cluster) -> dict[frozenset[int], bytes]:
    """Returns a key prefix for the members of each team. A new handle has no cached locations."""
    cluster_file = cluster.directory / f"client-{time.monotonic()}.cluster"
    cluster_file.write_text(cluster.cluster_file.read_text())
    database = fdb.open(str(cluster_file))
    prefixes = {}
    for prefix in (b"%04d/x" % batch for batch in range(0, BATCH_COUNT, 7)):
        addresses = fdb.locality.get_addresses_for_key(database, prefix).wait()
        prefixes[frozenset(get_index(address.decode()) for address in addresses)] = prefix
    return prefixes


def wait_for_two_teams(cluster: Cluster) -> dict[frozenset[int], bytes]:
    for _ in range(30):
        time.sleep(4)
        is_moving = any(team["incoming_shard_count"] for team in cluster.get_status()["teams"])
        if not is_moving and len(prefixes := find_team_prefixes(cluster)) == 2:
            return prefixes
    raise TimeoutError("expected the tenant on two teams, without moves")


def run(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3), "stateless")
    cluster.start_nodes(range(3, 6), "log")
    cluster.start_nodes(range(6, 12), "storage")
    cluster.create_database()
    database = cluster.open_database(120)
    for batch in range(BATCH_COUNT):
        write_random_rows(database, [b"%04d/%d" % (batch, row) for row in range(10)], 60000)
    (failing_members, failing_prefix), (_, healthy_prefix) = wait_for_two_teams(cluster).items()
    healthy_latencies: list[float] = []

    def write_key(key: bytes) -> None:
        while True:
            begin_time = time.monotonic()
            run_transaction(database, lambda transaction: transaction.set(key, VALUE))
            if key.startswith(healthy_prefix):
                healthy_latencies.append(time.monotonic() - begin_time)
            time.sleep(0.1)

    def measure_commits(seconds: float) -> tuple[float, float]:
        """Returns the rate and the maximum latency of the commits to the healthy team."""
        healthy_latencies.clear()
        time.sleep(seconds)
        return len(healthy_latencies) / seconds, max(healthy_latencies, default=seconds)

    for index in range(WRITER_COUNT):
        for prefix in (failing_prefix, healthy_prefix):
            threading.Thread(
                target=write_key, args=(b"%s%d" % (prefix, index),), daemon=True
            ).start()
    initial_rate, _ = measure_commits(3)
    signal_nodes(cluster, failing_members, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    time.sleep(DETECTION_SECONDS)
    rate, max_latency = measure_commits(MEASUREMENT_SECONDS)
    return Outcome(
        rate > initial_rate / 2,
        f"the healthy team took {initial_rate:.0f} commits/s before, and {rate:.0f} from "
        f"{DETECTION_SECONDS} s after the failure; the slowest took {max_latency:.1f} s",
    )


run_scenario(run, memory_mib=256)
