"""A member that replaces its damaged copy holds all logs for the whole rebuild, however long.

Trigger: one flipped bit in a table of one member. Its disk writes the new copy of 450 MB at 0.5
MB/s, so the rebuild takes 15 minutes; 400 GB take 1 to 7 hours at 100 to 16 MiB/s. CONTROL=1
wipes that node instead, so it does the same rebuild as a spare. The script takes 13 minutes.
"""

import time

from harness import Cluster, Outcome, run_scenario, wait_until
from support_fleet import Fleet
from support_operator import IS_CONTROL
from support_sizes_disks import (
    CommitProbe,
    make_disk_environment,
    print_progress,
    write_megabytes,
)

MEMBER_INDEX = 8
VERSIONS_PER_SECOND = 1_000_000


def measure_retention_seconds(cluster: Cluster) -> float:
    status = cluster.get_status()
    versions = [
        node["storage"]["retained_version"] for node in status["nodes"] if "storage" in node
    ]
    return (status["committed_version"] - min(versions)) / VERSIONS_PER_SECOND


def run(cluster: Cluster) -> Outcome:
    environment = make_disk_environment(cluster, "/storage/transfer/", write_rate=500_000)
    fleet = Fleet(cluster, stateless_count=3, log_count=3, storage_count=3)
    fleet.start_nodes([MEMBER_INDEX], environment)
    fleet.create_database()
    cluster.run_command("tenant", "create", "shop")
    tenant = cluster.open_database(900).open_tenant(b"shop")
    write_megabytes(tenant, 450)
    CommitProbe(tenant)
    wait_until(lambda: cluster.count_table_bytes(MEMBER_INDEX) > 440e6, "450 MB of tables")
    time.sleep(60)  # Compactions end; files that they replace would extend a checkpoint's lifetime.

    if IS_CONTROL:
        cluster.wipe_nodes([MEMBER_INDEX])
        fleet.start_nodes([MEMBER_INDEX], environment)
    else:
        table = max(cluster.list_tables(MEMBER_INDEX), key=lambda path: path.stat().st_size)
        with open(table, "r+b") as table_file:
            table_file.seek(1_000_000)
            byte = table_file.read(1)
            table_file.seek(1_000_000)
            table_file.write(bytes([byte[0] ^ 1]))
        cluster.try_command("verify")
    wait_until(lambda: cluster.count_log_matches("storage_checkpoint_started"), "the rebuild")

    start_time = time.monotonic()
    figures = []
    for expiry_count in (1, 2):
        wait_until(
            lambda: cluster.count_log_matches("the checkpoint has expired") >= expiry_count,
            "an expiry",
            480,
        )
        time.sleep(10)
        retention_seconds = measure_retention_seconds(cluster)
        elapsed_seconds = time.monotonic() - start_time
        figures.append(
            f"{retention_seconds:.0f} s after expiry {expiry_count} at {elapsed_seconds:.0f} s"
        )
        print_progress(figures[-1])
    return Outcome(
        retention_seconds < elapsed_seconds - 120,
        f"during the rebuild, the logs had to retain {' and '.join(figures)}",
    )


run_scenario(run, memory_mib=256)
