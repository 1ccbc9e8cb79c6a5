"""Release 0.4.0 opens an engine with the file `plain-values`, and its deadlines then become
value bytes.

Trigger: a cluster of 0.3.0 upgrades to the current build, and still has RocksDB copies, because
the conversion is postponed or unfinished. The operator returns to 0.4.0, which accepts the
directories, and later upgrades again. With CONTROL=1 the current build runs instead of 0.4.0.
It needs $RELEASE_0_3_BUILD_DIRECTORY and $RELEASE_0_4_BUILD_DIRECTORY.
"""

import os
import time
from pathlib import Path

import harness
from harness import Cluster, Outcome, poll_until, run_scenario, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
NODES = range(3)
ROCKSDB = {"CIRRUSKV_STORAGE_ENGINE": "rocksdb"}


def get_program(variable: str) -> Path:
    return Path(os.environ[variable]) / "bin" / "cirruskv"


def restart_nodes(cluster: Cluster, program: Path, environment: dict[str, str]) -> None:
    cluster.kill_nodes(NODES)
    harness.CIRRUSKV = program
    cluster.start_nodes(NODES, environment=environment)


def is_durable(cluster: Cluster, version: int) -> bool:
    return all(
        node["storage"]["durable_version"] > version for node in cluster.get_status()["nodes"]
    )


def run_test(cluster: Cluster) -> Outcome:
    current_program = harness.CIRRUSKV
    harness.CIRRUSKV = get_program("RELEASE_0_3_BUILD_DIRECTORY")
    cluster.start_nodes(NODES)
    cluster.create_database()
    restart_nodes(cluster, current_program, ROCKSDB)
    wait_until(cluster.is_fully_replicated, "full replication after the first upgrade")

    previous_program = get_program("RELEASE_0_4_BUILD_DIRECTORY")
    restart_nodes(cluster, current_program if IS_CONTROL else previous_program, ROCKSDB)
    if poll_until(lambda: any(node.poll() for node in cluster.nodes.values()), 3):
        return Outcome(True, "0.4.0 refuses the directories")
    wait_until(cluster.is_fully_replicated, "full replication under 0.4.0")
    cluster.try_statements("set session alice 3600000").check_returncode()
    version = cluster.get_status()["committed_version"] + 1_000_000
    wait_until(lambda: is_durable(cluster, version), "a flush of every copy", 120)

    restart_nodes(cluster, current_program, {})
    wait_until(cluster.is_fully_replicated, "full replication after the second upgrade")
    time.sleep(1)
    value = cluster.try_statements("get session").stdout.strip()
    time_to_live = cluster.try_statements("ttl session").stdout.strip()
    return Outcome(
        value == "alice",
        f"expected 'alice' with a time to live; got {value!r}, with time to live {time_to_live!r}",
    )


run_scenario(run_test, memory_mib=512)
