"""After any restart of all nodes, a new client with host aliases cannot use an available
cluster.

Trigger: the cluster is created with host names in its file, and its nodes listen on IP
addresses. An application has a copy of that file that no client has rewritten, as with a
read-only one. All five nodes restart once, without a loss. Later two of the file's three
machines fail. The cluster serves, and the third host answers, but a new client refuses its view
for as long as they are down. CONTROL=1 leaves the restart out.
"""

import time

import fdb
from harness import BASE_PORT, Cluster, Outcome, get_error_code, run_scenario, wait_until
from support_clients import IS_CONTROL, start_database

NODE_COUNT = 5


def run(cluster: Cluster) -> Outcome:
    addresses = ",".join(f"localhost:{BASE_PORT + index}" for index in range(3))
    path = cluster.directory / "application.cluster"
    path.write_text(f"reproducer@{addresses}\n")
    cluster.cluster_file.write_text(path.read_text())
    start_database(cluster, NODE_COUNT)
    wait_until(lambda: cluster.cluster_file.read_text().count(",") == 4, "five coordinators")
    if not IS_CONTROL:
        cluster.kill_nodes(range(NODE_COUNT))
        cluster.start_nodes(range(NODE_COUNT), zone_count=NODE_COUNT)
        wait_until(cluster.is_fully_replicated, "full replication after the restart")
    time.sleep(3)
    cluster.kill_nodes([0, 1])
    wait_until(lambda: cluster.try_statements("set key value").returncode == 0, "a commit")
    database = fdb.open(str(path))
    database.options.set_transaction_timeout(30_000)
    start_time = time.monotonic()
    code = get_error_code(lambda: database.set(b"key", b"value"))
    return Outcome(
        code == 0,
        f"error code {code} after {time.monotonic() - start_time:.1f} s; the operator's commit "
        f"exits {cluster.try_statements('set key value').returncode}",
    )


run_scenario(run, memory_mib=512)
