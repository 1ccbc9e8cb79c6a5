"""A team with a small copy takes the only large spare, so another team keeps two copies.

Trigger: each of three machines has a small and a large disk, with one team on each size. One
machine is replaced by an identical one, whose large node starts 3 s before its small node.
CONTROL=1 starts the small node first. With START=together both are spares before the timeout, and
the choice is random.
"""

import os
import time
from typing import Any

from harness import Cluster, Outcome, get_error_code, poll_until, run_scenario, write_random_rows
from support_repair_disks import mount_disks
from support_repair_machines import (
    IS_CONTROL,
    NodeSpecification,
    describe_teams,
    list_teams,
    start_node,
    wait_for_stable_replication,
)

SMALL_NODES = (3, 4, 5)
LARGE_NODES = (6, 7, 8)
SMALL_SPARE = 9
LARGE_SPARE = 10
SMALL_DISK_MIB = 300
LARGE_DISK_MIB = 3000
TENANT_NAMES = [f"tenant-{index}" for index in range(12)]
ROW_COUNT = 4400
REPAIR_TIMEOUT_SECONDS = int(os.environ.get("REPAIR_TIMEOUT_SECONDS", 40))


def start_storage_node(cluster: Cluster, index: int, machine_index: int) -> None:
    start_node(cluster, index, NodeSpecification(f"machine-{machine_index}", "", "storage"))


def write_rows(database: Any) -> None:
    """Writes 200 MiB. It repeats a commit that the small team refuses."""
    for first_row in range(0, ROW_COUNT, 100):
        keys = [b"row-%07d" % row for row in range(first_row, first_row + 100)]
        for name in TENANT_NAMES:
            tenant = database.open_tenant(name.encode())
            while get_error_code(lambda: write_random_rows(tenant, keys, 4000)):
                time.sleep(0.5)


def replace_machine(cluster: Cluster) -> Outcome:
    for index in range(3):
        start_node(cluster, index, NodeSpecification(f"logs-{index}", "", "stateless,log"))
        start_storage_node(cluster, SMALL_NODES[index], index)
    cluster.create_database()
    cluster.run_command("tenant", "create", *TENANT_NAMES)
    for index in range(3):
        start_storage_node(cluster, LARGE_NODES[index], index)
    poll_until(lambda: len(list_teams(cluster.get_status())) == 2, 30)
    write_rows(cluster.open_database())
    status = wait_for_stable_replication(cluster, duration_seconds=10)
    if sorted(map(sorted, list_teams(status).values())) != [[*SMALL_NODES], [*LARGE_NODES]]:
        raise RuntimeError(f"expected one team for each disk size, got {describe_teams(status)}")

    cluster.kill_nodes([SMALL_NODES[2], LARGE_NODES[2]])
    is_simultaneous = os.environ.get("START") == "together"
    time.sleep(0 if is_simultaneous else 33)
    for index in (SMALL_SPARE, LARGE_SPARE) if IS_CONTROL else (LARGE_SPARE, SMALL_SPARE):
        start_storage_node(cluster, index, 3)
        time.sleep(0 if is_simultaneous else 3)
    time.sleep(33 if is_simultaneous else 0)
    is_repaired = poll_until(cluster.is_fully_replicated, REPAIR_TIMEOUT_SECONDS)
    status = cluster.get_status()
    table_mib = {index: cluster.count_table_bytes(index) >> 20 for index in (3, 6, 9, 10)}
    return Outcome(
        is_repaired,
        f"fully_replicated={is_repaired} with an identical replacement machine; "
        f"{describe_teams(status)}; MiB of tables by node: {table_mib}; {status['problems']}",
    )


def run_test(cluster: Cluster) -> Outcome:
    sizes_mib = dict.fromkeys((*SMALL_NODES, SMALL_SPARE), SMALL_DISK_MIB)
    sizes_mib |= dict.fromkeys((*LARGE_NODES, LARGE_SPARE), LARGE_DISK_MIB)
    with mount_disks(cluster, sizes_mib):
        return replace_machine(cluster)


run_scenario(run_test, memory_mib=256)
