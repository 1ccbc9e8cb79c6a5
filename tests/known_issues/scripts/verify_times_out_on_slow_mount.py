"""`backup verify` fails with timed_out on an intact backup if the directory's mount is slow.

It queues 48 reads of 8 MiB for 16 threads, and the timeout of 30 s includes the wait in that queue.

Trigger: all reads of the command share BYTES_PER_SECOND. With CONTROL=1 the command of 0.4.0 reads
the same backup at that rate, which needs $RELEASE_0_4_BUILD_DIRECTORY.
"""

import os
import subprocess
import time
from pathlib import Path

from harness import CIRRUSKV, Cluster, Outcome, run_scenario, write_random_rows

IS_CONTROL = os.environ.get("CONTROL") == "1"
RATES = os.environ.get("BYTES_PER_SECOND", "2500000").split(",")
PASS_COUNT = int(os.environ.get("PASS_COUNT", 1))


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    database = cluster.open_database()
    for first in range(0, 50_000, 200):
        write_random_rows(database, [b"%06d" % (first + index) for index in range(200)], 10_000)
    directory = cluster.directory / "backup"
    for _ in range(PASS_COUNT):
        cluster.run_command("backup", "start", f"file://{directory}")
        cluster.run_command("backup", "stop")
    cluster.wipe_nodes([0])
    summary = cluster.run_command("backup", "verify", f"file://{directory}").split("\n")[0]

    program = CIRRUSKV
    if IS_CONTROL:
        program = Path(os.environ["RELEASE_0_4_BUILD_DIRECTORY"]) / "bin" / "cirruskv"
    environment = os.environ | {
        "LD_PRELOAD": cluster.build_shim("slow_mount_shim"),
        "SLOW_DIRECTORY": str(directory),
    }
    start_time = time.monotonic()
    processes = {
        rate: cluster.start_process(
            *(program, "backup", "verify", f"file://{directory}"),
            env=environment | {"SLOW_BYTES_PER_SECOND": rate},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
        )
        for rate in RATES
    }
    figures = []
    for rate, process in processes.items():
        error_text = process.communicate()[1].decode()
        figures.append(
            f"{rate} B/s: exit code {process.returncode} within "
            f"{time.monotonic() - start_time:.0f} s: {error_text[-160:]}"
        )
        print(figures[-1], flush=True)
    has_passed = all(process.returncode == 0 for process in processes.values())
    return Outcome(has_passed, f"without a limit: {summary} {figures}")


run_scenario(run_test, replica_count=1)
