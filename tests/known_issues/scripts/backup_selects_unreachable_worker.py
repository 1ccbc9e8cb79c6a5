"""One stateless node that cannot reach the store stalls the backup again after every 30 s.

Trigger: the store never answers one backup worker, as behind a missing firewall rule. The other
six stateless nodes reach it. CONTROL=1 leaves that out.
"""

import socket
import time
from typing import Any

from harness import BASE_PORT, Cluster, Outcome, run_scenario
from support_fleet import Fleet
from support_limits_store import BACKUP_URL, ObjectRequest, ObjectStore, get_backup_status
from support_operator import IS_CONTROL, get_node_index
from support_sizes_disks import CommitProbe, print_progress

STORE_PORT = BASE_PORT + 98
STATELESS_COUNT = 7
BUSY_ROLES = {"controller", "sequencer", "resolver", "commit_proxy", "read_version_proxy"}
MAX_LAG_SECONDS = 6


class SingleRequest(ObjectRequest):
    protocol_version = "HTTP/1.0"  # Each request needs a new connection.


def find_first_worker(cluster: Cluster) -> Any:
    nodes = [node for node in cluster.get_status()["nodes"] if node["alive"]]
    workers = [
        node
        for node in nodes
        if get_node_index(node["address"]) < STATELESS_COUNT and not BUSY_ROLES & set(node["roles"])
    ]
    return min(workers, key=lambda node: node["id"])


def measure_stalls(cluster: Cluster, observation_seconds: int, max_stall_count: int) -> Outcome:
    ObjectStore(STORE_PORT).RequestHandlerClass = SingleRequest
    silent_listener = socket.create_server(("127.0.0.1", STORE_PORT + 1))
    shim = cluster.build_shim("redirect_port")
    fleet = Fleet(cluster, stateless_count=STATELESS_COUNT, log_count=3, storage_count=3)
    worker_index = STATELESS_COUNT - 1
    flag_path = cluster.directory / "flag"
    environment = {
        "LD_PRELOAD": shim,
        "REDIRECTED_PORT": str(STORE_PORT),
        "REDIRECT_FLAG_PATH": str(flag_path),
    }
    fleet.start_nodes(index for index in range(len(fleet.roles)) if index != worker_index)
    time.sleep(1)
    cluster.create_database()
    # The worker with the lowest id gets the first task. With 96 teams, six workers get one each.
    for _ in range(30):
        fleet.start_nodes([worker_index], environment)
        time.sleep(1.5)
        worker = find_first_worker(cluster)
        if (
            get_node_index(worker["address"]) == worker_index
            and "distributor" not in worker["roles"]
        ):
            break
        cluster.wipe_nodes([worker_index])
    else:
        raise RuntimeError("expected the new node to become the first worker")
    CommitProbe(cluster.open_database())
    cluster.run_command("backup", "start", BACKUP_URL)
    if not IS_CONTROL:
        flag_path.touch()

    stalls: list[float] = []
    previous_lag = 0.0
    for _ in range(observation_seconds):
        time.sleep(1)
        lag = get_backup_status(cluster)["lag_seconds"]
        if lag > MAX_LAG_SECONDS:
            stalls[len(stalls) - (previous_lag > MAX_LAG_SECONDS) :] = [max(lag, previous_lag)]
        previous_lag = lag
    print_progress(str(worker["roles"]))
    silent_listener.close()
    return Outcome(
        len(stalls) <= max_stall_count,
        f"{len(stalls)} stalls in {observation_seconds} s, with lags of "
        f"{[round(lag) for lag in stalls]} s",
    )


if __name__ == "__main__":
    run_scenario(
        lambda cluster: measure_stalls(cluster, observation_seconds=110, max_stall_count=1),
        memory_mib=512,
    )
