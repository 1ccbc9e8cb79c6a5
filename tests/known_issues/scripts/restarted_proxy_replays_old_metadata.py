"""A restarted stateless node replays all retained metadata changes, and stops commits
meanwhile.

Trigger: a metadata snapshot has 600 KB (long tenant names stand for 4,000 tenants and their
shards). One storage member is down, so the logs retain everything for up to an hour.
$CREATION_COUNT tenants, by default 2,400, are created between the writes. Then the stateless
nodes are restarted one by one, each once `status` shows the previous one alive and the cluster
available. The log disks read $READ_MEGABYTES_PER_SECOND, by default 50, behind a page cache of
8 GB. CONTROL=1 keeps the member running. The controller recruits the node regardless of its
metadata position, and a proxy opens no session before it has caught up.
"""

import os
import time

import fdb
from harness import Cluster, Outcome, poll_until, run_scenario, run_transaction, wait_until
from support_fleet import Fleet
from support_operator import IS_CONTROL
from support_sizes_disks import (
    CommitProbe,
    count_segment_bytes,
    get_parameter,
    make_disk_environment,
)

STATELESS_COUNT = int(get_parameter("STATELESS_COUNT", 3))
LOG_INDEXES = range(STATELESS_COUNT, STATELESS_COUNT + 3)
MEMBER_INDEX = STATELESS_COUNT + 5
CREATION_COUNT = int(get_parameter("CREATION_COUNT", 2400))
MAX_GAP_SECONDS = 5


def is_serving_with_all_stateless_nodes(cluster: Cluster) -> bool:
    status = cluster.get_status()
    live_count = sum(node["alive"] and "storage" not in node for node in status.get("nodes", []))
    return bool(status.get("available")) and live_count == STATELESS_COUNT + len(LOG_INDEXES)


def run(cluster: Cluster) -> Outcome:
    read_rate = get_parameter("READ_MEGABYTES_PER_SECOND", 50) * 1e6
    environment = make_disk_environment(cluster, "/segment-", read_rate=read_rate, cache_bytes=8e9)
    fleet = Fleet(cluster, stateless_count=STATELESS_COUNT, log_count=3, storage_count=3)
    fleet.start_nodes(LOG_INDEXES, environment)
    fleet.create_database()
    cluster.run_command("tenant", "create", "quiet", "writer")
    cluster.run_command("tenant", "create", *(f"{number:01000}" for number in range(600)))
    time.sleep(22)  # The oldest retained snapshot includes these tenants.
    database = cluster.open_database(170)
    writer = database.open_tenant(b"writer")
    probe = CommitProbe(database.open_tenant(b"quiet"))
    if not IS_CONTROL:
        cluster.kill_nodes([MEMBER_INDEX])

    value = os.urandom(64_000)
    for number in range(CREATION_COUNT):
        for key in (b"a", b"b", b"c", b"d"):
            run_transaction(writer, lambda transaction: transaction.set(key, value))
        fdb.tenant_management.create_tenant(database, b"tenant-%d" % number)
    time.sleep(45 if IS_CONTROL else 11)  # A snapshot follows the last change.

    megabytes = count_segment_bytes(cluster, LOG_INDEXES[0]) / 1e6
    first_generation = cluster.get_status()["generation"]
    start_time = time.monotonic()
    for index in range(STATELESS_COUNT):
        cluster.nodes[index].terminate()
        cluster.nodes[index].wait()
        fleet.start_nodes([index])
        time.sleep(2)
        wait_until(lambda: is_serving_with_all_stateless_nodes(cluster), "the node's return")
    end_time = time.monotonic()
    poll_until(lambda: probe.count_commits_since(end_time) > 20, 100)
    gap_seconds = probe.get_max_gap(start_time)
    generation_count = cluster.get_status()["generation"] - first_generation
    return Outcome(
        gap_seconds < MAX_GAP_SECONDS,
        f"at {read_rate / 1e6:.0f} MB/s, after {CREATION_COUNT} creations and with "
        f"{megabytes:.0f} MB of "
        "segments, a rolling restart of the stateless nodes stopped commits for "
        f"{gap_seconds:.1f} s, and "
        f"took {generation_count} generations",
    )


run_scenario(run, memory_mib=512)
