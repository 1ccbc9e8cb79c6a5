"""A mount outage of a millisecond makes a restore call an intact object missing, and abort.

Repository::read_object() reads the identity after ENOENT. If the mount has returned by then, it
reports file_not_found without reading the object again, and the restore deletes its rows.
`backup verify` names intact objects as missing for the same reason.

Trigger: the backup directory is absent for 1 ms at a time, until a read meets that. With CONTROL=1
it is absent for 3 s.
"""

import os
import subprocess
import time

from harness import CIRRUSKV, Cluster, Outcome, run_scenario, write_random_rows

IS_CONTROL = os.environ.get("CONTROL") == "1"
TRIAL_COUNT = int(os.environ.get("TRIAL_COUNT", 5))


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
    outputs = []
    for _ in range(TRIAL_COUNT):
        process = cluster.start_process(CIRRUSKV, *arguments, stderr=subprocess.PIPE)
        while count_read_bytes(process) < 80_000_000:
            time.sleep(0.002)
        while process.poll() is None:
            directory.rename(cluster.directory / "unmounted")
            time.sleep(3 if IS_CONTROL else 0.001)
            (cluster.directory / "unmounted").rename(directory)
            time.sleep(0.005)
        error_text = process.communicate()[1].decode()
        if process.returncode != 0:
            output = cluster.run_command(*arguments)
            outputs.append(error_text[:30])
            if "kept from an earlier command" not in output:
                return Outcome(False, f"first: {error_text}; second: {output}")
        cluster.run_command("tenant", "delete", "--force", "restored")
    return Outcome(True, f"each repeated command has continued: {outputs}")


run_scenario(run_test, replica_count=1, memory_mib=512)
