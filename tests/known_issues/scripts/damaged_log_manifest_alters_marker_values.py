"""A log of 0.3.0 with a damaged manifest feeds storage, and its plain values lose 20 bytes.

Trigger: the nodes of 0.3.0 stop while their logs hold values that begin with the deadline
marker. One bit of one node's `logs/*/manifest` is flipped, and the current build starts.
CONTROL=1 leaves the manifest intact. It needs $RELEASE_0_3_BUILD_DIRECTORY.
"""

import os
from pathlib import Path

import harness
from harness import Cluster, Outcome, run_scenario, run_transaction, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
DAMAGED_NODE = int(os.environ.get("DAMAGED_NODE", 0))
NODES = range(3)
MARKER = bytes.fromhex("f73ca951de0896e42bc57db0")
VALUE = MARKER + bytes(8) + b"payload"
READ_COUNT = 300


def run_test(cluster: Cluster) -> Outcome:
    current_program = harness.CIRRUSKV
    harness.CIRRUSKV = Path(os.environ["RELEASE_0_3_BUILD_DIRECTORY"]) / "bin" / "cirruskv"
    cluster.start_nodes(NODES)
    cluster.create_database()
    database = cluster.open_database()
    database[b"key"] = VALUE
    for index in range(5):  # A recovery copies the last commits from an intact log.
        database[b"later"] = b"%d" % index
    cluster.kill_nodes(NODES)
    if not IS_CONTROL:
        for path in cluster.get_data_directory(DAMAGED_NODE).glob("logs/*/manifest"):
            content = bytearray(path.read_bytes())
            content[-1] ^= 1
            path.write_bytes(content)

    harness.CIRRUSKV = current_program
    cluster.start_nodes(NODES)
    wait_until(cluster.is_fully_replicated, "full replication after the upgrade")
    values = [
        run_transaction(database, lambda transaction: transaction[b"key"].value)
        for _ in range(READ_COUNT)
    ]
    wrong_values = [value for value in values if value != VALUE]
    exit_code = cluster.try_command("verify").returncode
    return Outcome(
        not wrong_values and exit_code == 0,
        f"{len(wrong_values)} of {READ_COUNT} reads of a 27-byte value returned "
        f"{set(wrong_values)}; `verify` exited {exit_code}",
    )


run_scenario(run_test, memory_mib=512)
