"""Tables and clients together take the descriptors that a node reserves for other nodes.

Trigger: `ulimit -n 256`, 640 MB of rows, 120 database handles (the documented limit is 160), and
the restart of one node. DESCRIPTOR_LIMIT scales all three. With CONTROL=1, there are no large rows.
"""

import contextlib
import os
import resource
import shutil
import sys
import time
from pathlib import Path

from harness import Cluster, Outcome, get_error_code, poll_until, run_scenario, write_random_rows

DESCRIPTOR_LIMIT = int(os.environ.get("DESCRIPTOR_LIMIT", 256))
NODE_COUNT = int(os.environ.get("NODE_COUNT", 3))
PROCESS_COUNT = 10
HANDLE_COUNT = DESCRIPTOR_LIMIT // 20  # For each process.
RESUME_SECONDS = 40
CLIENT_PROGRAM = """
import fdb, os, sys, threading, time
fdb.api_version(730)
def run_load(path):
    database = fdb.open(path)
    while True:
        database[path.encode()] = b"value"
        database[path.encode()]
        time.sleep(0.5)
for path in sys.argv[1:]:
    threading.Thread(target=run_load, args=(path,)).start()
"""


def count_descriptors(cluster: Cluster, index: int, text: str) -> int:
    count = 0
    for path in Path(f"/proc/{cluster.nodes[index].pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += text in os.readlink(path)
    return count


def describe_descriptors(cluster: Cluster) -> str:
    counts = [
        (count_descriptors(cluster, index, ".table"), count_descriptors(cluster, index, "socket:"))
        for index in sorted(cluster.nodes)
    ]
    return f"(table, socket) descriptors {counts}"


def reproduce_defect(cluster: Cluster) -> Outcome:
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    cluster.start_nodes(range(NODE_COUNT), zone_count=NODE_COUNT)
    cluster.create_database()
    database = cluster.open_database(30)
    for commit_index in range(0 if os.environ.get("CONTROL") else DESCRIPTOR_LIMIT * 5 // 2):
        write_random_rows(database, [b"%06d/%d" % (commit_index, row) for row in range(10)], 99_000)
    time.sleep(8)
    for process_index in range(PROCESS_COUNT):
        paths = [cluster.directory / f"{process_index}-{n}.cluster" for n in range(HANDLE_COUNT)]
        for path in paths:
            shutil.copy(cluster.cluster_file, path)
        cluster.start_process(sys.executable, "-c", CLIENT_PROGRAM, *paths)
    time.sleep(10)
    database.options.set_transaction_timeout(2000)

    def can_commit() -> bool:
        return get_error_code(lambda: database.set(b"key", b"value")) == 0

    print(f"before the restart: {can_commit()=}; {describe_descriptors(cluster)}", flush=True)
    victim = NODE_COUNT - 1
    cluster.kill_nodes([victim])
    time.sleep(3)
    cluster.start_nodes([victim], zone_count=NODE_COUNT)
    start_time = time.monotonic()
    has_resumed = poll_until(can_commit, RESUME_SECONDS)
    seconds = time.monotonic() - start_time
    status = cluster.try_command("status")
    print(status.stdout[:1500], status.stderr, flush=True)
    return Outcome(
        has_resumed and seconds < 10,
        f"{has_resumed=} {seconds:.1f} s after the restart; {describe_descriptors(cluster)}; "
        f"{cluster.count_log_matches('connection_refused')} connection_refused events",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=256)
