"""A team keeps one running copy beside a spare if an outage begins during a maintenance.

Trigger: nine machines in three availability zones, and a spare. The machine of a team's last member
stops under `maintenance --zone`. The availability zone of its first member then fails.
CONTROL=1 leaves out the `maintenance` command. ORDER=reversed exchanges the two members.
"""

import os
import time
from typing import Any

from harness import Cluster, Outcome, poll_until, run_scenario
from support_repair_machines import (
    IS_CONTROL,
    NodeSpecification,
    describe_teams,
    fill_tenants,
    get_index,
    list_teams,
    start_node,
    wait_for_stable_replication,
)

MACHINE_COUNT = 9
SPARE = 9
REPAIR_TIMEOUT_SECONDS = 90


def count_fewest_copies(cluster: Cluster, status: Any) -> int:
    copy_counts = [
        sum(
            member["ready"] and get_index(member["address"]) in cluster.nodes
            for member in team["members"]
        )
        for team in status.get("teams") or []
        if team["shard_count"] > 0
    ]
    return min(copy_counts, default=0)


def run_test(cluster: Cluster) -> Outcome:
    for index in range(MACHINE_COUNT):
        start_node(cluster, index, NodeSpecification(f"machine-{index}", f"az-{index % 3}"))
    cluster.create_database()
    fill_tenants(cluster, cluster.open_database(), tenant_count=6, row_count=500)
    members = next(iter(list_teams(wait_for_stable_replication(cluster)).values()))
    if os.environ.get("ORDER") == "reversed":
        members.reverse()
    failed_member, survivor, maintained_member = members
    start_node(cluster, SPARE, NodeSpecification("spare", f"az-{survivor % 3}", "storage"))
    wait_for_stable_replication(cluster)

    if not IS_CONTROL:
        zone = f"machine-{maintained_member}"
        cluster.run_command("maintenance", "--zone", zone, "--duration", "1h")
    cluster.kill_nodes([maintained_member])
    time.sleep(15)
    cluster.kill_nodes(range(failed_member % 3, MACHINE_COUNT, 3))
    start_time = time.monotonic()
    has_passed = poll_until(
        lambda: count_fewest_copies(cluster, cluster.get_status()) >= 2, REPAIR_TIMEOUT_SECONDS
    )
    status = cluster.get_status()
    return Outcome(
        has_passed,
        f"{time.monotonic() - start_time:.0f} s after the outage began, the weakest team has "
        f"{count_fewest_copies(cluster, status)} running copies; available={status['available']}; "
        f"{describe_teams(status)}",
    )


run_scenario(run_test, memory_mib=512)
