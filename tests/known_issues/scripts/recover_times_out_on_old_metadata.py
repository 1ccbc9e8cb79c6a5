"""`recover` never gets a plan if the retained metadata changes take over 5 s to replay.

Trigger: as in restarted_proxy_replays_old_metadata, with 1,800 creations. Then all nodes are
killed, one log disk is destroyed, and the operator runs the documented command twice, and then
with --without-logs, as its message advises. The log disks read 50 MB/s and have a page cache of
$CACHE_MEGABYTES, by default 64. CONTROL=1 keeps the member running before.
"""

import os
import time

import fdb
from harness import Cluster, Outcome, run_scenario, run_transaction
from support_fleet import Fleet
from support_operator import IS_CONTROL
from support_sizes_disks import (
    count_segment_bytes,
    get_parameter,
    make_disk_environment,
    print_progress,
)

LOG_INDEXES = range(3, 6)
MEMBER_INDEX = 8


def run(cluster: Cluster) -> Outcome:
    cache_bytes = get_parameter("CACHE_MEGABYTES", 64) * 1e6
    environment = make_disk_environment(
        cluster, "/segment-", read_rate=50e6, cache_bytes=cache_bytes
    )
    fleet = Fleet(cluster, stateless_count=3, log_count=3, storage_count=3)
    fleet.start_nodes(LOG_INDEXES, environment)
    fleet.create_database()
    cluster.run_command("tenant", "create", "writer", *(f"{number:01000}" for number in range(600)))
    time.sleep(22)  # The oldest retained snapshot includes these tenants.
    database = cluster.open_database()
    writer = database.open_tenant(b"writer")
    if not IS_CONTROL:
        cluster.kill_nodes([MEMBER_INDEX])
    value = os.urandom(64_000)
    for number in range(1800):
        for key in (b"a", b"b", b"c", b"d"):
            run_transaction(writer, lambda transaction: transaction.set(key, value))
        fdb.tenant_management.create_tenant(database, b"tenant-%d" % number)
    time.sleep(45 if IS_CONTROL else 11)  # A snapshot follows the last change.

    megabytes = count_segment_bytes(cluster, LOG_INDEXES[0]) / 1e6
    cluster.kill_nodes(list(cluster.nodes))
    cluster.wipe_nodes([LOG_INDEXES[-1]])
    fleet.start_nodes(range(9), environment)
    time.sleep(megabytes / 50 + 10)  # The logs have finished their scans.
    start_time = time.monotonic()
    for attempt, options in enumerate(([], [], ["--without-logs"]), 1):  # noqa: B007
        result = cluster.try_command("recover", "--accept-data-loss", *options)
        print_progress(f"{result.returncode} {result.stdout} {result.stderr}")
        if result.returncode == 0:
            break
    is_serving = (
        cluster.try_statements("get a", "writer", 30 if result.returncode == 0 else 3).returncode
        == 0
    )
    return Outcome(
        is_serving,
        f"with {megabytes:.0f} MB of segments, run {attempt} of `recover` exited "
        f"{result.returncode} after "
        f"{time.monotonic() - start_time:.0f} s in all; serving: {is_serving}; "
        f"{result.stderr[-400:]}",
    )


run_scenario(run, memory_mib=512)
