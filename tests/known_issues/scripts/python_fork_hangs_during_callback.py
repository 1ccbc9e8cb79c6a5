"""os.fork() must return in the child while additional network threads run Python callbacks.

In CPython 3.11 the child can wait for a lock of the interpreter that was held at the fork.
"""

import os
import sys

from harness import Cluster, Outcome, run_scenario

HANG_EXIT_CODE = 3
CLIENT_SOURCE = f"""
import os, select, signal, threading, time
import fdb
fdb.api_version(730)
database = fdb.open()
def read_keys():
    while True:
        database[b"key"]
for _ in range(3):
    threading.Thread(target=read_keys, daemon=True).start()
deadline = time.monotonic() + 20
while time.monotonic() < deadline:
    child_id = os.fork()
    if child_id == 0:
        os._exit(0)
    descriptor = os.pidfd_open(child_id)
    if not select.select([descriptor], [], [], 10)[0]:
        os.kill(child_id, signal.SIGKILL)
        os._exit({HANG_EXIT_CODE})
    os.close(descriptor)
    os.waitpid(child_id, 0)
os._exit(0)
"""


def check_child_exits(cluster: Cluster) -> Outcome:
    os.environ["FDB_NETWORK_OPTION_CLIENT_THREADS_PER_VERSION"] = "3"
    cluster.start_nodes(range(3))
    cluster.create_database()
    exit_code = cluster.start_process(sys.executable, "-c", CLIENT_SOURCE).wait(120)
    if exit_code not in (0, HANG_EXIT_CODE):
        raise RuntimeError(f"the client failed; exit code: {exit_code}")
    return Outcome(exit_code == 0, "a child hung" if exit_code else "every child exited")


if __name__ == "__main__":
    run_scenario(check_child_exits)
