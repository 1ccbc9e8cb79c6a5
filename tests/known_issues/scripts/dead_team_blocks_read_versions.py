"""While one team is down, `get_read_version` stalls transactions that need only other teams.

Trigger: a tenant lies on two teams. The team of its first shard is down, and the client has
PENDING_READ_COUNT threads that read from it in the standard retry loop. Another transaction of
that client calls `get_read_version`, and then reads a key of the running team. `status/json`
meanwhile reports that the coordinators are unreachable. CONTROL=1 stops the team of the last
shard instead.
"""

import concurrent.futures
import json
import os
import threading
import time

import fdb
import fdb.locality
from harness import (
    Cluster,
    Outcome,
    get_error_code,
    run_scenario,
    run_transaction,
    wait_until,
    write_random_rows,
)
from support_leads_common import IS_CONTROL

ROW_COUNT = 2400
STORAGE_NODES = (1, 2)
PROBE_COUNT = 40
PENDING_READ_COUNT = int(os.environ.get("PENDING_READ_COUNT", 300))


def make_key(index: int) -> bytes:
    return b"row/%05d" % index


def run_with_dead_team(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0], "stateless,log")
    cluster.start_nodes(STORAGE_NODES, "storage")
    cluster.create_database()
    cluster.run_command("configure", "--spare-storage-nodes", 0)
    database = cluster.open_database(120)
    for first_index in range(0, ROW_COUNT, 20):
        write_random_rows(database, map(make_key, range(first_index, first_index + 20)), 50_000)

    def find_node(key: bytes) -> int:
        addresses = run_transaction(
            database,
            lambda transaction: fdb.locality.get_addresses_for_key(transaction, key).wait(),
        )
        return next(i for i in STORAGE_NODES if cluster.get_address(i).encode() in addresses)

    def map_nodes_to_keys() -> dict[int, bytes]:
        return {find_node(key): key for key in map(make_key, range(0, ROW_COUNT, 50))}

    def is_divided() -> bool:
        return len(map_nodes_to_keys()) == 2 and "(0 moving)" in cluster.run_command("status")

    wait_until(is_divided, "a tenant on two teams", 120)
    keys = map_nodes_to_keys()
    for key in (make_key(0), *keys.values()):
        database[key]  # Refreshes the client's shard locations.
    first_node = find_node(b"")
    (other_node,) = set(STORAGE_NODES) - {first_node}
    dead_node, live_node = (other_node, first_node) if IS_CONTROL else (first_node, other_node)
    cluster.kill_nodes([dead_node])

    for _ in range(PENDING_READ_COUNT):
        threading.Thread(target=database.get, args=(keys[dead_node],), daemon=True).start()

    def probe_live_team(needs_read_version: bool) -> float:
        """Returns the latency in seconds."""
        start_time = time.monotonic()
        transaction = database.create_transaction()
        transaction.options.set_timeout(15_000)

        def read_key() -> None:
            if needs_read_version:
                transaction.get_read_version().wait()
            transaction[keys[live_node]].wait()

        get_error_code(read_key)
        return round(time.monotonic() - start_time, 2)

    def is_quorum_reachable() -> bool:
        status = json.loads(database[b"\xff\xff/status/json"])
        return status["client"]["coordinators"]["quorum_reachable"]

    probes = (lambda: probe_live_team(False), lambda: probe_live_team(True), is_quorum_reachable)
    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        futures = []
        for _ in range(PROBE_COUNT):
            time.sleep(0.5)
            futures.append([executor.submit(probe) for probe in probes])
    plain_latencies, versioned_latencies, reachability = (
        [future.result() for future in column] for column in zip(*futures, strict=False)
    )
    slow_count = sum(latency >= 1 for latency in versioned_latencies)
    return Outcome(
        slow_count == 0 and all(reachability),
        f"plain reads of the running team took at most {max(plain_latencies)} s; with "
        f"get_read_version first, {slow_count} of {PROBE_COUNT} took over 1 s, at most "
        f"{max(versioned_latencies)} s; status/json said {reachability.count(False)} of "
        f"{PROBE_COUNT} times that no quorum is reachable",
    )


run_scenario(run_with_dead_team, replica_count=1, memory_mib=1024)
