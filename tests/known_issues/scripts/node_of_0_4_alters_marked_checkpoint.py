"""A node of 0.4.0 accepts a checkpoint with `plain-values`, cuts its values, and expires their
keys.

Trigger: a cluster upgrades from 0.3.0 to the current build, and still has RocksDB copies. A
failed machine is replaced by one with 0.4.0. The tenant has one unrelated key with a time to
live. CONTROL=1 gives the replacement the current build. $REPLACED_NODE (0 to 2) selects the
machine. It needs $RELEASE_0_3_BUILD_DIRECTORY and $RELEASE_0_4_BUILD_DIRECTORY.
"""

import os
import time
from pathlib import Path

import harness
from harness import Cluster, Outcome, poll_until, run_scenario, run_transaction, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
REPLACED_NODE = int(os.environ.get("REPLACED_NODE", 0))
NODES = range(3)
ROCKSDB = {"CIRRUSKV_STORAGE_ENGINE": "rocksdb"}
MARKER = bytes.fromhex("f73ca951de0896e42bc57db0")
# As headers, these have no deadline, and one that has passed.
ROWS = {b"cut": MARKER + bytes(8) + b"payload", b"due": MARKER + bytes(7) + b"\1payload"}
READ_COUNT = 300


def get_program(variable: str) -> Path:
    return Path(os.environ[variable]) / "bin" / "cirruskv"


def is_durable(cluster: Cluster, version: int) -> bool:
    nodes = cluster.get_status()["nodes"]
    return all(node["storage"]["durable_version"] > version for node in nodes)


def run_test(cluster: Cluster) -> Outcome:
    current_program = harness.CIRRUSKV

    def start_nodes(program: Path, indexes: list[int] | range) -> None:
        harness.CIRRUSKV = program
        cluster.start_nodes(indexes, environment=ROCKSDB)
        harness.CIRRUSKV = current_program
        time.sleep(3)

    def count_wrong_reads(key: bytes) -> dict[bytes | None, int]:
        values = [
            run_transaction(database, lambda transaction: transaction[key].value)
            for _ in range(READ_COUNT)
        ]
        return {value: values.count(value) for value in set(values) if value != ROWS[key]}

    harness.CIRRUSKV = get_program("RELEASE_0_3_BUILD_DIRECTORY")
    cluster.start_nodes(NODES)
    cluster.create_database()
    database = cluster.open_database()
    run_transaction(database, lambda transaction: [transaction.set(*row) for row in ROWS.items()])
    version = cluster.get_status()["committed_version"] + 1_000_000
    wait_until(lambda: is_durable(cluster, version), "a flush of every copy", 150)
    cluster.kill_nodes(NODES)
    start_nodes(current_program, NODES)
    wait_until(cluster.is_fully_replicated, "full replication after the upgrade")
    cluster.try_statements("set session alice 3600000").check_returncode()
    if any(map(count_wrong_reads, ROWS)):
        raise RuntimeError("expected intact values after the upgrade")

    cluster.wipe_nodes([REPLACED_NODE])
    previous_program = get_program("RELEASE_0_4_BUILD_DIRECTORY")
    start_nodes(current_program if IS_CONTROL else previous_program, [REPLACED_NODE])
    poll_until(cluster.is_fully_replicated, 90)  # A refusal of the node is correct.
    poll_until(lambda: not run_transaction(database, lambda tr: tr[b"due"].present()), 20)

    cluster.kill_nodes([REPLACED_NODE])
    start_nodes(current_program, [REPLACED_NODE])
    wait_until(cluster.is_fully_replicated, "full replication with only the current build")
    wrong_reads = {key: count_wrong_reads(key) for key in ROWS}
    exit_code = cluster.try_command("verify").returncode
    return Outcome(
        not any(wrong_reads.values()) and exit_code == 0,
        f"wrong results in {READ_COUNT} reads of each key: {wrong_reads}; "
        f"`verify` exited {exit_code}",
    )


run_scenario(run_test, memory_mib=512)
