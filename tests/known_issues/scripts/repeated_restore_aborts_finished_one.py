"""A restore that is repeated while the first command runs can make both fail, and lose all rows
that they have written.

The repeated command adopts the staging tenants. The command that finishes first removes the
fingerprints, and then publishes. The other one fails on a missing fingerprint, and aborts the
restore, which deletes the staging tenants if it precedes the publication.

Trigger: the first command is paused, and resumes while the second one writes.
With CONTROL=1 it is killed instead.
"""

import os
import signal
import subprocess
import time

from harness import CIRRUSKV, Cluster, Outcome, run_scenario, write_random_rows

IS_CONTROL = os.environ.get("CONTROL") == "1"
TRIAL_COUNT = int(os.environ.get("TRIAL_COUNT", 10))
TENANT_NAMES = [f"t{index}" for index in range(int(os.environ.get("TENANT_COUNT", 4000)))]


def start_restore(cluster: Cluster, url: str) -> subprocess.Popen[bytes]:
    """Returns once the command has read 20 MB of the backup."""
    process = cluster.start_process(
        CIRRUSKV, "restore", url, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    while process.poll() is None and count_read_bytes(process) < 20_000_000:
        time.sleep(0.005)
    time.sleep(0.1)
    return process


def count_read_bytes(process: subprocess.Popen[bytes]) -> int:
    with open(f"/proc/{process.pid}/io") as statistics:
        return int(statistics.readline().split()[1])


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    cluster.run_command("tenant", "create", *TENANT_NAMES)
    database = cluster.open_database()
    for name in TENANT_NAMES:
        tenant = database.open_tenant(name.encode())
        for first in range(0, 4000 // len(TENANT_NAMES), 200):
            row_count = min(200, 4000 // len(TENANT_NAMES))
            write_random_rows(tenant, [b"%d" % (first + i) for i in range(row_count)], 10_000)
    url = f"file://{cluster.directory}/backup"
    cluster.run_command("backup", "start", url)
    cluster.run_command("backup", "stop")

    failures = []
    for _ in range(TRIAL_COUNT):
        if TENANT_NAMES[0] in cluster.run_command("tenant", "list").split():
            for index in range(0, len(TENANT_NAMES), 1000):
                cluster.run_command("tenant", "delete", "--force", *TENANT_NAMES[index:][:1000])
        first = start_restore(cluster, url)
        first.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        second = start_restore(cluster, url)
        first.send_signal(signal.SIGCONT)
        outputs = [process.communicate(timeout=120)[0].decode() for process in (first, second)]
        if TENANT_NAMES[0] not in cluster.run_command("tenant", "list").split():
            repeated = cluster.run_command("restore", url).split("\n")[0]
            failures.append(f"{[text[-130:] for text in outputs]}; a third command: {repeated}")
    return Outcome(
        not failures, f"{len(failures)} of {TRIAL_COUNT} trials restored no tenant: {failures[:1]}"
    )


run_scenario(run_test, memory_mib=512)
