"""After one reboot, two teams fill each other with shard moves again and again.

Trigger: six machines and two teams, whose disks are a quarter full. One machine reboots, and is
back after 45 s. The check begins 40 s later. CONTROL=1 takes 20 s for the reboot, so no move
starts.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_repair_disks import INITIAL_DISK_MIB, create_loaded_cluster, mount_disks
from support_repair_machines import IS_CONTROL, NodeSpecification, count_refused_tenants, start_node

MACHINE_COUNT = 6
REBOOT_SECONDS = 20 if IS_CONTROL else 45
SETTLING_SECONDS = 40
PROBE_COUNT = 50


def reboot_machine(cluster: Cluster) -> Outcome:
    database, names, _ = create_loaded_cluster(cluster, MACHINE_COUNT, has_availability_zones=False)
    cluster.kill_nodes((1, MACHINE_COUNT + 1))
    time.sleep(REBOOT_SECONDS)
    start_node(cluster, 1, NodeSpecification("machine-1", roles="stateless,log"))
    start_node(cluster, MACHINE_COUNT + 1, NodeSpecification("machine-1", roles="storage"))
    time.sleep(SETTLING_SECONDS)

    earlier_count = cluster.count_log_matches('"shard_move_cancelled"')
    refused_count = 0
    for _ in range(PROBE_COUNT):
        refused_count += count_refused_tenants(database, names, value_bytes=10)
        time.sleep(1)
    cancellation_count = cluster.count_log_matches('"shard_move_cancelled"') - earlier_count
    return Outcome(
        refused_count == 0,
        f"from {SETTLING_SECONDS} s after the machine's return, {refused_count} of "
        f"{PROBE_COUNT * len(names)} small commits in {PROBE_COUNT} s failed with disk_full, and "
        f"{cancellation_count} shard moves were cancelled",
    )


def run_test(cluster: Cluster) -> Outcome:
    storage_indexes = range(MACHINE_COUNT, 2 * MACHINE_COUNT)
    with mount_disks(cluster, dict.fromkeys(storage_indexes, INITIAL_DISK_MIB)):
        return reboot_machine(cluster)


run_scenario(run_test, memory_mib=256)
