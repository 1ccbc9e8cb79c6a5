"""Replaced coordinators give the largest availability zone a majority, so its loss stops the
cluster.

Trigger: availability zones of 5, 3 and 3 machines, fully replicated with nine coordinators. One
machine of each small availability zone fails (FAULT=drain drains them instead). Once the
cluster is fully replicated again, the large availability zone fails. CONTROL=1 starts with the
same 5, 2 and 2 machines, and so leaves out the two replacements.
"""

import collections
import os
import time

from harness import Cluster, Outcome, run_scenario
from support_repair_machines import (
    IS_CONTROL,
    NodeSpecification,
    count_readable_tenants,
    fill_tenants,
    get_index,
    start_node,
    wait_for_stable_replication,
)

AVAILABILITY_ZONES = ["az-a", "az-b", "az-c"] * 2 + ["az-a"] * 3 + ["az-b", "az-c"]
REMOVED_INDEXES = (9, 10)
COMMIT_TIMEOUT_SECONDS = 30


def run_test(cluster: Cluster) -> Outcome:
    for index, name in enumerate(AVAILABILITY_ZONES):
        if not IS_CONTROL or index not in REMOVED_INDEXES:
            start_node(cluster, index, NodeSpecification(f"machine-{index}", name))
    cluster.create_database()
    database = cluster.open_database()
    tenant_names = fill_tenants(cluster, database, tenant_count=6, row_count=100)
    wait_for_stable_replication(cluster)
    if not IS_CONTROL:
        if os.environ.get("FAULT") == "drain":
            cluster.run_command("drain", *map(cluster.get_address, REMOVED_INDEXES))
        cluster.kill_nodes(REMOVED_INDEXES)
        time.sleep(15)
    status = wait_for_stable_replication(cluster, duration_seconds=15)
    coordinator_counts = collections.Counter(
        AVAILABILITY_ZONES[get_index(address)] for address in status["coordinators"]
    )

    cluster.kill_nodes(index for index, name in enumerate(AVAILABILITY_ZONES) if name == "az-a")
    result = cluster.try_statements("set key value", timeout_seconds=COMMIT_TIMEOUT_SECONDS)
    readable_count = count_readable_tenants(database, tenant_names)
    return Outcome(
        result.returncode == 0 and readable_count == len(tenant_names),
        f"fully replicated with coordinators {dict(sorted(coordinator_counts.items()))} and "
        "tolerance "
        f"{status['fault_tolerance']}; without az-a, a commit "
        f"{'succeeds' if result.returncode == 0 else f'fails for {COMMIT_TIMEOUT_SECONDS} s'}, and "
        f"{readable_count} of {len(tenant_names)} tenants are readable",
    )


run_scenario(run_test, memory_mib=512)
