"""A member with a large disk makes its team refuse a spare of the other members' size.

Trigger: one member has a disk of 20,000 MiB, where the engine does not compress. The other two have
1,100 MiB, and compress the same rows. One of these is replaced by an empty node of 1,100 MiB.
CONTROL=1 gives all members 1,100 MiB.
"""

import os
import subprocess
import time
from typing import Any

from harness import Cluster, Outcome, get_error_code, poll_until, run_scenario, run_transaction
from support_repair_disks import mount_disks
from support_repair_machines import IS_CONTROL, NodeSpecification, describe_teams, start_node

MEMBERS = (3, 4, 5)
SPARE = 6
SMALL_DISK_MIB = 1100
INITIAL_DISK_MIB = 2000  # During the load, whose unpersisted rows need working space.
LARGE_DISK_MIB = 20_000
ROW_COUNT = 52_000
REPAIR_TIMEOUT_SECONDS = int(os.environ.get("REPAIR_TIMEOUT_SECONDS", 40))


def write_rows(database: Any) -> None:
    """Writes 600 MiB that compress to an eighth. It repeats a refused commit."""
    for first_row in range(0, ROW_COUNT, 100):
        keys = (b"row-%07d" % row for row in range(first_row, first_row + 100))
        rows = [(key, os.urandom(1500) + bytes(10_500)) for key in keys]

        def set_rows(transaction: Any) -> None:
            for key, value in rows:
                transaction.set(key, value)

        while get_error_code(lambda: run_transaction(database, set_rows)):
            time.sleep(0.5)


def replace_member(cluster: Cluster) -> Outcome:
    for index in range(3):
        start_node(cluster, index, NodeSpecification(f"logs-{index}", "", "stateless,log"))
    for index in MEMBERS:
        start_node(cluster, index, NodeSpecification(f"machine-{index}", "", "storage"))
    cluster.create_database()
    write_rows(cluster.open_database())
    time.sleep(15)
    for index in MEMBERS if IS_CONTROL else MEMBERS[1:]:
        options = f"remount,size={SMALL_DISK_MIB}m"
        subprocess.run(["mount", "-o", options, cluster.get_data_directory(index)], check=True)
    time.sleep(3)
    status = cluster.get_status()
    if status["problems"]:
        raise RuntimeError(f"expected a healthy cluster, got {status['problems']}")
    table_mib = [cluster.count_table_bytes(index) >> 20 for index in MEMBERS]

    cluster.kill_nodes([MEMBERS[2]])
    start_node(cluster, SPARE, NodeSpecification(f"machine-{SPARE}", "", "storage"))
    time.sleep(32)
    is_repaired = poll_until(cluster.is_fully_replicated, REPAIR_TIMEOUT_SECONDS)
    status = cluster.get_status()
    return Outcome(
        is_repaired,
        f"fully_replicated={is_repaired} with an empty spare of {SMALL_DISK_MIB} MiB; the members "
        f"had {table_mib} MiB of tables; {describe_teams(status)}; {status['problems']}",
    )


def run_test(cluster: Cluster) -> Outcome:
    sizes_mib = dict.fromkeys(MEMBERS, INITIAL_DISK_MIB) | {SPARE: SMALL_DISK_MIB}
    if not IS_CONTROL:
        sizes_mib[MEMBERS[0]] = LARGE_DISK_MIB
    with mount_disks(cluster, sizes_mib):
        return replace_member(cluster)


run_scenario(run_test, memory_mib=256)
