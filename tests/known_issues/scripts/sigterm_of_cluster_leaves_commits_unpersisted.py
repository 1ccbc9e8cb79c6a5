"""After SIGTERM to all nodes, the storage disks lack the last 3 s of acknowledged commits.

The plan of `recover --without-logs` says that they lack commits only "unless they got SIGTERM".
CONTROL=1 stops the client before the signal.
"""

import re
import threading
import time

import fdb
from harness import Cluster, Outcome, run_scenario
from support_backup_tools import IS_CONTROL
from support_operator_restore import accept_plan


def start_nodes(cluster: Cluster) -> None:
    for first_index, role in ((0, "stateless"), (3, "log"), (6, "storage")):
        cluster.start_nodes(range(first_index, first_index + 3), role)


def run_test(cluster: Cluster) -> Outcome:
    start_nodes(cluster)
    cluster.create_database()
    database = cluster.open_database(5)
    acknowledged_times = []
    should_stop = threading.Event()

    def write_times() -> None:
        try:
            while not should_stop.wait(0.02):
                now = time.time()
                database[b"time"] = b"%f" % now
                acknowledged_times.append(now)
        except fdb.FDBError:
            pass

    writer = threading.Thread(target=write_times)
    writer.start()
    time.sleep(10)
    if IS_CONTROL:
        should_stop.set()
        time.sleep(0.5)
    processes = [cluster.nodes.pop(index) for index in range(9)]
    for process in processes:
        process.terminate()
    exit_codes = {process.wait() for process in processes}
    writer.join()
    cluster.wipe_nodes(range(3, 6))
    start_nodes(cluster)
    time.sleep(4)
    plan = accept_plan(cluster, "--without-logs")
    kept_time = float(re.findall(r"\d+\.\d+", cluster.run_command("shell", "-e", "get time"))[0])
    lost_seconds = acknowledged_times[-1] - kept_time
    return Outcome(
        lost_seconds < 0.5 or "Unless they got SIGTERM" not in plan,
        f"exit codes {exit_codes}; the commits of the last {lost_seconds:.2f} s are lost",
    )


run_scenario(run_test, memory_mib=512)
