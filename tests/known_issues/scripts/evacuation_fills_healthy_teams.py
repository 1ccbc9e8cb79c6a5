"""After the loss of one machine, an evacuation fills the healthy team, which then refuses
writes.

Trigger: six machines, two teams, no spare, and disks that cannot hold the data of both teams.
One machine fails. FAULT=availability-zone instead loses one availability zone and one further
machine of nine, as `status` permits. CONTROL=1 adds one spare storage node.
"""

import os
import time

from harness import Cluster, Outcome, run_scenario
from support_repair_disks import (
    INITIAL_DISK_MIB,
    create_loaded_cluster,
    list_disk_percentages,
    mount_disks,
)
from support_repair_machines import (
    IS_CONTROL,
    NodeSpecification,
    count_refused_tenants,
    describe_teams,
    start_node,
)

HAS_AVAILABILITY_ZONES = os.environ.get("FAULT") == "availability-zone"
MACHINE_COUNT = 9 if HAS_AVAILABILITY_ZONES else 6
FAILED_MACHINES = (1, 2, 5, 8) if HAS_AVAILABILITY_ZONES else (1,)
OUTAGE_SECONDS = 100


def fail_machines(cluster: Cluster) -> Outcome:
    database, names, status = create_loaded_cluster(cluster, MACHINE_COUNT, HAS_AVAILABILITY_ZONES)
    if IS_CONTROL:
        specification = NodeSpecification(
            "spare", "az-1" if HAS_AVAILABILITY_ZONES else "", "storage"
        )
        start_node(cluster, 2 * MACHINE_COUNT, specification)
    cluster.kill_nodes(index + offset for index in FAILED_MACHINES for offset in (0, MACHINE_COUNT))
    time.sleep(OUTAGE_SECONDS)
    refused_count = count_refused_tenants(database, names)
    later_status = cluster.get_status()
    return Outcome(
        refused_count == 0,
        f"with the tolerance {status['fault_tolerance']}, {OUTAGE_SECONDS} s after the loss, "
        f"{refused_count} of {len(names)} tenants get disk_full; disk use in percent was "
        f"{list_disk_percentages(status)} and is {list_disk_percentages(later_status)}; "
        f"{describe_teams(later_status)}",
    )


def run_test(cluster: Cluster) -> Outcome:
    storage_indexes = range(MACHINE_COUNT, 2 * MACHINE_COUNT)
    with mount_disks(cluster, dict.fromkeys(storage_indexes, INITIAL_DISK_MIB)):
        return fail_machines(cluster)


run_scenario(run_test, memory_mib=256)
