"""A node with an older snapshot than the others overwrites the `.incarnation` file that it shares
with a client, which then reads the earlier state without an error.

Trigger: one `force-coordinators` lies between the snapshots of a stateless node and of the others,
and another follows them. All data directories then return to the snapshots without marks.
With CONTROL=1 the client has its own copy of the cluster file.
"""

import shutil
import subprocess
import sys
import time

from harness import Cluster, Outcome, run_scenario
from support_operator_fleet import IS_CONTROL, Fleet

COORDINATOR_INDEXES = range(3)
OLD_NODE_INDEX = 3
NODE_INDEXES = range(4)
CLIENT_SOURCE = """
import sys
import fdb

fdb.api_version(730)
database = fdb.open(sys.argv[1])
database.options.set_transaction_timeout(20_000)
try:
    print(database[b"marker"].decode())
except fdb.FDBError as error:
    print(f"error {error.code}")
"""


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in COORDINATOR_INDEXES:
        fleet.add_node(index, f"zone-{index}")
    fleet.add_node(OLD_NODE_INDEX, "zone-0", "stateless")
    cluster.create_database()
    addresses = list(map(cluster.get_address, COORDINATOR_INDEXES))
    snapshots = {}
    for indexes in ([OLD_NODE_INDEX], COORDINATOR_INDEXES):
        cluster.try_statements("set marker old").check_returncode()
        fleet.wait_for_full_replication()
        snapshots |= cluster.take_snapshots(indexes)
        cluster.run_command("force-coordinators", "--accept-data-loss", *addresses)
    cluster.try_statements("set marker new").check_returncode()

    path = fleet.get_cluster_file(OLD_NODE_INDEX)
    if IS_CONTROL:
        path = shutil.copy(path, cluster.directory / "client.cluster")
    command = [sys.executable, "-c", CLIENT_SOURCE, path]
    first = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
    cluster.wipe_nodes(NODE_INDEXES)
    cluster.restore_snapshots(snapshots)
    fleet.start_nodes(NODE_INDEXES)
    time.sleep(8)
    second = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
    values = [first.stdout.strip(), second.stdout.strip()]
    return Outcome(values[1] != "old", f"two client processes read {values}")


run_scenario(run_test, memory_mib=512)
