"""A rolling upgrade from 0.4.0 puts two replicas in one zone if the zone names have capital
letters.

Trigger: three machines `Rack-A`, `Rack-B` and `Rack-C` run three nodes each, and upgrade one
node at a time. With CONTROL=1 the names are in lower case. It needs
$RELEASE_0_4_BUILD_DIRECTORY.
"""

import os
import time
from pathlib import Path

import harness
from harness import BASE_PORT, Cluster, Outcome, run_scenario, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
ZONES = [name.lower() if IS_CONTROL else name for name in ("Rack-A", "Rack-B", "Rack-C")]
NODES = range(9)


def start_node(cluster: Cluster, index: int, program: Path) -> None:
    command = [
        program,
        "server",
        "--listen",
        cluster.get_address(index),
        "--zone",
        ZONES[index % 3],
    ]
    command += ["--data-directory", cluster.get_data_directory(index), "--memory", "512MiB"]
    with open(cluster.directory / f"node-{index}.log", "a") as log_file:
        cluster.nodes[index] = cluster.start_process(*command, stdout=log_file, stderr=log_file)


def get_index(address: str) -> int:
    return int(address.split(":")[1]) - BASE_PORT


def list_role_nodes(status: dict, role_name: str) -> list[int]:
    return [
        get_index(node["address"])
        for node in status["nodes"]
        if any(role == role_name for role in node["roles"])
    ]


def find_shared_zones(status: dict) -> list[str]:
    """Describes each group of replicas that has two members on one machine."""
    groups = {"the logs": list_role_nodes(status, "log")}
    groups["the coordinators"] = list(map(get_index, status["coordinators"]))
    for team in status["teams"]:
        groups[f"team {team['id']}"] = [get_index(member["address"]) for member in team["members"]]
    return [
        f"{name} on {sorted(ZONES[index % 3] for index in indexes)}"
        for name, indexes in groups.items()
        if len({index % 3 for index in indexes}) < len(indexes)
    ]


def run_test(cluster: Cluster) -> Outcome:
    current_program = harness.CIRRUSKV
    harness.CIRRUSKV = Path(os.environ["RELEASE_0_4_BUILD_DIRECTORY"]) / "bin" / "cirruskv"
    for index in NODES:
        start_node(cluster, index, harness.CIRRUSKV)
    cluster.create_database()
    old_indexes, findings = list(NODES), []
    while old_indexes and not any("logs" in finding for finding in findings):
        # The controller's node upgrades last.
        controller_index = get_index(cluster.get_status()["controller"])
        index = min(old_indexes, key=lambda index: (index == controller_index, index))
        old_indexes.remove(index)
        cluster.nodes[index].terminate()
        cluster.nodes[index].wait()
        start_node(cluster, index, current_program)
        time.sleep(5)
        wait_until(cluster.is_fully_replicated, f"full replication after node {index}")
        status = cluster.get_status()
        if status["fully_replicated"]:
            findings = find_shared_zones(status)
    return Outcome(
        not findings,
        f"with {len(old_indexes)} of {len(NODES)} nodes on 0.4.0, the status has {findings}",
    )


run_scenario(run_test)
