"""While a dissolution spreads the teams, `status` says `fully replicated` and asks for a spare.

Trigger: six machines get availability zone labels, so that each of two teams has two members in
one. The disks of 1,250 MiB hold about 80 MiB each. CONTROL=1 uses disks of 5,000 MiB.
"""

import time
from typing import Any

from harness import Cluster, Outcome, run_scenario
from support_repair_disks import INITIAL_DISK_MIB, create_loaded_cluster, mount_disks
from support_repair_machines import IS_CONTROL, NodeSpecification, list_teams, start_node

MACHINE_COUNT = 6
DISK_MIB = 5000 if IS_CONTROL else 1250
SPREAD_TIMEOUT_SECONDS = 80


def is_spread(status: Any, labels: dict[int, str]) -> bool:
    teams = list_teams(status).values()
    return bool(teams) and all(
        len(members) == len({labels[index] for index in members}) for members in teams
    )


def label_machines(cluster: Cluster) -> Outcome:
    _, _, status = create_loaded_cluster(cluster, MACHINE_COUNT, False, DISK_MIB)
    first_team, second_team = list_teams(status).values()
    labels = dict(zip(first_team + second_team, "aabbcc", strict=True))
    cluster.kill_nodes(range(2 * MACHINE_COUNT))
    for index in range(MACHINE_COUNT):
        location = f"machine-{index}", labels[MACHINE_COUNT + index]
        start_node(cluster, index, NodeSpecification(*location, "stateless,log"))
        start_node(cluster, MACHINE_COUNT + index, NodeSpecification(*location, "storage"))

    deadline = time.monotonic() + SPREAD_TIMEOUT_SECONDS
    early_reports = []
    while not is_spread(status := cluster.get_status(), labels):
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected spread teams, got {status.get('problems')}")
        if status.get("fully_replicated"):
            early_reports.append(status["problems"])
        time.sleep(0.5)
    return Outcome(
        not early_reports,
        f"the teams spread without a spare; {len(early_reports)} earlier calls of `status` said "
        f"fully_replicated, with the problems {early_reports[-1:]}",
    )


def run_test(cluster: Cluster) -> Outcome:
    storage_indexes = range(MACHINE_COUNT, 2 * MACHINE_COUNT)
    with mount_disks(cluster, dict.fromkeys(storage_indexes, INITIAL_DISK_MIB)):
        return label_machines(cluster)


run_scenario(run_test, memory_mib=256)
