"""The child of a fork() during a TLS handshake must be able to call exit().

If the process used OpenSSL before it loaded the library, OPENSSL_cleanup() can wait for a lock that
a thread of the parent held at the fork.
"""

import subprocess
import time

from harness import SOURCE_DIRECTORY, Cluster, Outcome, run_scenario
from support_credentials import enable_tls

DURATION_SECONDS = 20


def check_child_exits(cluster: Cluster) -> Outcome:
    program = cluster.directory / "program"
    source = SOURCE_DIRECTORY / "fork_child_hangs_in_exit.c"
    subprocess.run(["cc", source, "-o", program, "-lssl", "-pthread"], check=True)
    enable_tls(cluster)
    cluster.start_nodes(range(3))
    cluster.create_database()
    deadline = time.monotonic() + DURATION_SECONDS
    run_count = 0
    while time.monotonic() < deadline:
        run_count += 1
        result = subprocess.run([program], timeout=60)
        if result.returncode == 1:
            return Outcome(False, f"a child did not exit normally in run {run_count}")
        result.check_returncode()
    return Outcome(True, f"every child exited in {run_count} runs")


if __name__ == "__main__":
    run_scenario(check_child_exits)
