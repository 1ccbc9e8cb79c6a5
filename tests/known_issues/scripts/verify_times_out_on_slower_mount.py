"""`backup verify` fails with timed_out on an intact backup if the mount reads below 560 KB/s.

Progress is counted in parts of 1 MiB. With 16 concurrent reads no part ends within 30 s.

Trigger: all reads of the command share BYTES_PER_SECOND. With CONTROL=1 the command of 0.4.0 reads
the same backup at that rate, which needs $RELEASE_0_4_BUILD_DIRECTORY.
"""

import os
import subprocess
import time
from pathlib import Path

from harness import CIRRUSKV, Cluster, Outcome, run_scenario, write_random_rows

IS_CONTROL = os.environ.get("CONTROL") == "1"
BYTES_PER_SECOND = os.environ.get("BYTES_PER_SECOND", "400000")
ROW_COUNT = int(os.environ.get("ROW_COUNT", 15_000))


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    database = cluster.open_database()
    for first in range(0, ROW_COUNT, 200):
        write_random_rows(database, [b"%06d" % (first + index) for index in range(200)], 10_000)
    directory = cluster.directory / "backup"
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
        "SLOW_BYTES_PER_SECOND": BYTES_PER_SECOND,
    }
    start_time = time.monotonic()
    process = cluster.start_process(
        *(program, "backup", "verify", f"file://{directory}"),
        env=environment,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
    )
    error_text = process.communicate()[1].decode()
    return Outcome(
        process.returncode == 0,
        f"without a limit: {summary} At {BYTES_PER_SECOND} B/s: exit code {process.returncode} "
        f"after {time.monotonic() - start_time:.0f} s: {error_text[-160:]}",
    )


run_scenario(run_test, replica_count=1, memory_mib=512)
