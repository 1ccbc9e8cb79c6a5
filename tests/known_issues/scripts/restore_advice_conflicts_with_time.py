"""After a store error, `restore --time` advises to repeat it with --version, which it refuses.

Trigger: the first command has --time. With CONTROL=1 it has no point in time.
"""

import datetime
import os
import re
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
    time.sleep(2)
    restore_time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(3)

    arguments = ("restore", f"file://{directory}", "--tenant", "default", "--as", "restored")
    if not IS_CONTROL:
        arguments += ("--time", restore_time)
    process = cluster.start_process(
        CIRRUSKV, *arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    while count_read_bytes(process) < 100_000_000:
        time.sleep(0.002)
    directory.rename(cluster.directory / "unmounted")
    time.sleep(3)
    (cluster.directory / "unmounted").rename(directory)
    first_output = process.communicate(timeout=180)[0].decode()
    if "repeat the command" not in first_output:
        raise RuntimeError(f"expected the advice to repeat the command, got: {first_output}")
    time.sleep(5)
    advised_options = re.findall(r"with (--version) (\d+)", first_output)
    result = cluster.try_command(*arguments, *(advised_options[0] if advised_options else ()))
    output = result.stdout + result.stderr
    return Outcome(
        "kept from an earlier command" in output, f"first: {first_output}; second: {output}"
    )


run_scenario(run_test, replica_count=1, memory_mib=512)
