"""While one slow member of a team catches up, a light tenant's commits stall for many seconds
behind the commits of other tenants, although the two other members keep up.

Trigger: two tenants commit 8 MB every 4 s each, and the tenant `quiet` 2 kB every 10 ms. A member
whose disk writes tables at 3.5 MB/s starts again after 30 s. With CONTROL=1 its disk has no limit.
"""

import itertools
import json
import threading
import time

from harness import Cluster, Outcome, poll_until, run_scenario, write_random_rows
from support_fastpath_quota import IS_CONTROL
from support_sizes_disks import make_disk_environment

MEMBER_INDEX = 5
BULK_NAMES = ("bulk0", "bulk1")
BULK_INTERVAL_SECONDS = 4
MAX_GAP_SECONDS = 3


def run_test(cluster: Cluster) -> Outcome:
    environment = make_disk_environment(cluster, ".table", write_rate=0 if IS_CONTROL else 3.5e6)
    cluster.start_nodes(range(3), "stateless,log")
    cluster.start_nodes(range(3, 6), "storage")
    cluster.create_database()
    cluster.run_command("tenant", "create", "quiet", *BULK_NAMES)
    database = cluster.open_database(120)
    commit_times = []

    def write_bulk_rows(name: str) -> None:
        tenant = database.open_tenant(name.encode())
        time.sleep(2 * BULK_NAMES.index(name))
        for batch in itertools.count():
            next_time = time.monotonic() + BULK_INTERVAL_SECONDS
            write_random_rows(tenant, (b"%06d%02d" % (batch, row) for row in range(80)), 100_000)
            time.sleep(max(0, next_time - time.monotonic()))

    def write_quiet_rows() -> None:
        tenant = database.open_tenant(b"quiet")
        for index in itertools.count():
            write_random_rows(tenant, [b"%d" % (index % 100)], 2000)
            commit_times.append(time.monotonic())
            time.sleep(0.01)

    def measure_quiet_commits(duration_seconds: float) -> tuple[float, float]:
        """Returns the commits per second, and the longest gap in seconds."""
        start_time = time.monotonic()
        time.sleep(duration_seconds)
        times = [commit_time for commit_time in commit_times if commit_time > start_time]
        pairs = itertools.pairwise([start_time, *times, time.monotonic()])
        return len(times) / duration_seconds, max(second - first for first, second in pairs)

    cluster.kill_nodes([MEMBER_INDEX])
    for name in BULK_NAMES:
        threading.Thread(target=write_bulk_rows, args=(name,), daemon=True).start()
    threading.Thread(target=write_quiet_rows, daemon=True).start()
    old_rate, old_gap = measure_quiet_commits(30)
    cluster.start_nodes([MEMBER_INDEX], "storage", environment=environment)
    is_limited = poll_until(lambda: "catches up" in json.dumps(cluster.get_status()), 60)
    time.sleep(8)
    rate, gap = measure_quiet_commits(30)
    return Outcome(
        gap < MAX_GAP_SECONDS,
        f"with the member down, `quiet` made {old_rate:.0f} commits/s with a longest gap of "
        f"{old_gap:.1f} s; after its start {rate:.0f} commits/s with a gap of {gap:.1f} s; the "
        f"status {'reported' if is_limited else 'did not report'} a member that catches up",
    )


run_scenario(run_test, memory_mib=256)
