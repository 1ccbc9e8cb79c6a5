"""A short outage of the backup's mount makes a restore delete all rows that it has written.

The read fails with a permanent error, for which the command aborts the restore. An expired S3
token has the same effect. The repeated command then starts again.

Trigger: the backup directory is absent for 3 s during the restore. With CONTROL=1 the command is
also killed at that moment, so it cannot abort.
"""

import os
import signal
import subprocess
import time

from harness import CIRRUSKV, Cluster, Outcome, run_scenario, write_random_rows

IS_CONTROL = os.environ.get("CONTROL") == "1"


def count_read_bytes(process: subprocess.Popen[bytes]) -> int:
    with open(f"/proc/{process.pid}/io") as statistics:
        return int(statistics.readline().split()[1])


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    database = cluster.open_database()
    for first in range(0, 15_000, 200):
        write_random_rows(database, [b"%06d" % (first + index) for index in range(200)], 10_000)
    directory = cluster.directory / "backup"
    cluster.run_command("backup", "start", f"file://{directory}")
    cluster.run_command("backup", "stop")

    arguments = ("restore", f"file://{directory}", "--tenant", "default", "--as", "restored")
    process = cluster.start_process(CIRRUSKV, *arguments, stderr=subprocess.PIPE)
    while count_read_bytes(process) < 100_000_000:
        time.sleep(0.002)
    if IS_CONTROL:
        process.send_signal(signal.SIGKILL)
    directory.rename(cluster.directory / "unmounted")
    time.sleep(3)
    (cluster.directory / "unmounted").rename(directory)
    error_text = process.communicate(timeout=180)[1].decode()
    if process.returncode == 0:
        return Outcome(True, "the command has outlasted the outage")
    output = cluster.run_command(*arguments)
    return Outcome(
        "kept from an earlier command" in output, f"first: {error_text}; second: {output}"
    )


run_scenario(run_test, replica_count=1, memory_mib=512)
