"""A Python process must exit normally if an exit handler joins a thread that waits for a future.

The handler runs after the binding's, so it returns when all pending futures fail. The interpreter
then finalizes while the other daemon threads print their errors.
"""

import os
import resource
import subprocess
import sys

from harness import Cluster, Outcome, run_scenario

CLIENT_COUNT = 8
CLIENT_SOURCE = """
import atexit, threading, time
atexit.register(lambda: threads[0].join())
import fdb
fdb.api_version(730)
watches = [fdb.open().get_and_watch(b"key")[1] for _ in range(32)]
threads = [threading.Thread(target=watch.wait, daemon=True) for watch in watches]
for thread in threads:
    thread.start()
time.sleep(0.1)
"""


def check_exit_codes(cluster: Cluster) -> Outcome:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os.environ.pop("PYTHONUNBUFFERED", None)
    cluster.start_nodes(range(3))
    cluster.create_database()
    clients = [
        cluster.start_process(sys.executable, "-c", CLIENT_SOURCE, stderr=subprocess.DEVNULL)
        for _ in range(CLIENT_COUNT)
    ]
    exit_codes = [client.wait(120) for client in clients]
    if max(exit_codes) > 0:
        raise RuntimeError(f"a client failed before its exit; exit codes: {exit_codes}")
    return Outcome(not any(exit_codes), f"exit codes: {exit_codes}")


if __name__ == "__main__":
    run_scenario(check_exit_codes)
