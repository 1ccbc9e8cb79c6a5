"""After a restart of a log node, commits wait until it has read and verified all its retained
logs.

Trigger: one storage member is down, so the logs retain everything for up to an hour. One of the
three log nodes is killed and restarted at once, with 250 MB and then with 750 MB retained. Then
all nodes restart, as in an upgrade. The log disks read $READ_MEGABYTES_PER_SECOND, by default
100. CONTROL=1 keeps the member running, so the same writes are trimmed.
"""

import time

from harness import Cluster, Outcome, poll_until, run_scenario, wait_until
from support_fleet import Fleet
from support_operator import IS_CONTROL
from support_sizes_disks import (
    CommitProbe,
    count_segment_bytes,
    get_parameter,
    make_disk_environment,
    write_megabytes,
)

LOG_INDEXES = (3, 4, 5)
MEMBER_INDEX = 8
MAX_GAP_SECONDS = 5


def run(cluster: Cluster) -> Outcome:
    read_rate = get_parameter("READ_MEGABYTES_PER_SECOND", 100) * 1e6
    environment = make_disk_environment(cluster, "/segment-", read_rate=read_rate, cache_bytes=8e9)
    fleet = Fleet(cluster, stateless_count=3, log_count=3, storage_count=3)
    fleet.start_nodes(LOG_INDEXES, environment)
    fleet.create_database()
    cluster.run_command("tenant", "create", "quiet", "writer")
    database = cluster.open_database(170)
    probe = CommitProbe(database.open_tenant(b"quiet"))
    if not IS_CONTROL:
        cluster.kill_nodes([MEMBER_INDEX])

    def measure_restart(indexes: list[int]) -> float:
        start_time = time.monotonic()
        cluster.kill_nodes(indexes)
        fleet.start_nodes(indexes, environment)
        restart_time = time.monotonic()
        poll_until(lambda: probe.count_commits_since(restart_time) > 20, 120)
        return probe.get_max_gap(start_time)

    gaps, figures = [], []
    for megabyte_count in (250, 500):
        write_megabytes(database.open_tenant(b"writer"), megabyte_count, key_count=100)
        if IS_CONTROL:
            wait_until(lambda: count_segment_bytes(cluster, LOG_INDEXES[0]) < 120e6, "a trim", 150)
        megabytes = count_segment_bytes(cluster, LOG_INDEXES[0]) / 1e6
        gaps.append(measure_restart([LOG_INDEXES[0]]))
        figures.append(f"{gaps[-1]:.1f} s with {megabytes:.0f} MB of segments")
    gaps.append(measure_restart(list(cluster.nodes)))
    return Outcome(
        max(gaps) < MAX_GAP_SECONDS,
        f"at {read_rate / 1e6:.0f} MB/s, a log node's restart stopped commits for "
        f"{' and for '.join(figures)}; a restart of all nodes for {gaps[-1]:.1f} s",
    )


run_scenario(run, memory_mib=512)
