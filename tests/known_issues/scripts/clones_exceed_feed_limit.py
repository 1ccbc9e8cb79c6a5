"""Clones take a cluster beyond its limit of 50,000 feeds.

Trigger: a tenant with 16 feeds is cloned 3,200 times. No fault. CONTROL=1 makes 100 clones.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Outcome, run_scenario

MAX_FEED_COUNT = 50_000


def run_limit_scenario(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    for index in range(16):
        cluster.run_command("feed", "create", "default", f"feed-{index}", "--prefix", index)

    def clone_tenant(index: int) -> None:
        cluster.try_command("tenant", "clone", "default", f"clone-{index}")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(clone_tenant, range(100 if os.environ.get("CONTROL") == "1" else 3200)))
    feed_count = len(cluster.run_command("feed", "list").splitlines())
    return Outcome(feed_count <= MAX_FEED_COUNT, f"the cluster has {feed_count} feeds")


run_scenario(run_limit_scenario, replica_count=1, memory_mib=1024)
