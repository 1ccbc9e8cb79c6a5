"""The drain of a lost availability zone restores no copy, although the disks have room for it.

Trigger: three availability zones of two machines, two teams and no spare. One availability zone
is lost, and the operator drains it, as `status` advises. A disk can hold the data of both
teams, but not that and the data of one team again. CONTROL=1 drains the availability zone while
it runs.
"""

from harness import Cluster, Outcome, run_scenario
from support_repair_disks import (
    INITIAL_DISK_MIB,
    create_loaded_cluster,
    list_disk_percentages,
    mount_disks,
)
from support_repair_machines import IS_CONTROL, describe_teams

MACHINE_COUNT = 6
LOST_MACHINES = (2, 5)
DISK_MIB = 375
DRAIN_TIMEOUT_SECONDS = 120


def drain_availability_zone(cluster: Cluster) -> Outcome:
    create_loaded_cluster(cluster, MACHINE_COUNT, has_availability_zones=True, disk_mib=DISK_MIB)
    if not IS_CONTROL:
        cluster.kill_nodes(
            index + offset for index in LOST_MACHINES for offset in (0, MACHINE_COUNT)
        )
    result = cluster.try_command(
        "drain", "--availability-zone", "az-2", "--timeout", DRAIN_TIMEOUT_SECONDS
    )
    status = cluster.get_status()
    return Outcome(
        result.returncode == 0,
        f"`drain` with a timeout of {DRAIN_TIMEOUT_SECONDS} s exited {result.returncode}; "
        f"{describe_teams(status)}; disk use in percent: {list_disk_percentages(status)}; "
        f"problems: {status['problems']}",
    )


def run_test(cluster: Cluster) -> Outcome:
    storage_indexes = range(MACHINE_COUNT, 2 * MACHINE_COUNT)
    with mount_disks(cluster, dict.fromkeys(storage_indexes, INITIAL_DISK_MIB)):
        return drain_availability_zone(cluster)


run_scenario(run_test, memory_mib=256)
