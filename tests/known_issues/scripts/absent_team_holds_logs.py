"""A team that is down must not make the writes of another team fill the logs.

Trigger: all members of one team are killed after a commit. A tenant of the other team then writes
400 MB to log disks of 400 MB. The logs restart, and the team returns.
"""

import time
from typing import Any

import fdb
from harness import Cluster, Outcome, get_error_code, run_scenario, write_random_rows
from support_fleet import Fleet
from support_operator import get_node_index

LOG_INDEXES = range(3, 6)
COMMIT_COUNT = 800
COMMIT_INTERVAL_SECONDS = 0.08


def find_members(tenant: Any) -> set[int]:
    transaction = tenant.create_transaction()
    addresses = fdb.locality.get_addresses_for_key(transaction, b"0").wait()
    return {get_node_index(address.decode()) for address in addresses}


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster, stateless_count=3, log_count=3, storage_count=6)
    environment = {"LD_PRELOAD": cluster.build_shim("small_disk_shim"), "DISK_BYTES": "400000000"}
    fleet.start_nodes(LOG_INDEXES, environment)
    fleet.create_database()
    names = [f"tenant-{number}" for number in range(16)]
    cluster.run_command("tenant", "create", *names)
    database = cluster.open_database(30)
    absent_tenant, *tenants = (database.open_tenant(name.encode()) for name in names)
    members = find_members(absent_tenant)
    writer = next(tenant for tenant in tenants if not find_members(tenant) & members)
    absent_tenant[b"0"] = b"new"
    cluster.kill_nodes(members)

    keys = [b"%d" % row for row in range(5)]
    for commit_count in range(COMMIT_COUNT):
        end_time = time.monotonic() + COMMIT_INTERVAL_SECONDS
        if code := get_error_code(lambda: write_random_rows(writer, keys, 100_000)):
            return Outcome(False, f"error {code} after {commit_count} commits of 500 kB")
        time.sleep(max(end_time - time.monotonic(), 0))
    cluster.kill_nodes(LOG_INDEXES)
    fleet.start_nodes(LOG_INDEXES, environment)
    fleet.start_nodes(members)
    value = absent_tenant[b"0"]
    return Outcome(value == b"new", f"{COMMIT_COUNT} commits; the returned team has {value!r}")


run_scenario(run_test, memory_mib=256)
