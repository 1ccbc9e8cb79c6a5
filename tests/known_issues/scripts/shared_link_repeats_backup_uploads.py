"""After a burst, a backup over a link of limited total bandwidth discards most of its uploads.

Trigger: all connections to the store share 500 kB/s, and clients commit 50 MB within 10 s. The
tasks of several spans upload at once, so none ends within its timeout. Their objects are discarded,
but still occupy the link beside the repetitions. CONTROL=1 commits the 50 MB at the link's rate.
"""

import os
import socket
import threading
import time
from typing import Any

from harness import BASE_PORT, Cluster, Outcome, run_scenario, write_random_rows
from support_limits_store import BACKUP_URL, ObjectRequest, ObjectStore, get_backup_status

IS_CONTROL = os.environ.get("CONTROL") == "1"
LINK_BYTES_PER_SECOND = int(os.environ.get("LINK_BYTES_PER_SECOND", 500_000))
BURST_MEGABYTES = int(os.environ.get("BURST_MEGABYTES", 50))
TRANSFER_SECONDS = BURST_MEGABYTES * 1e6 / LINK_BYTES_PER_SECOND
TIMEOUT_SECONDS = float(os.environ.get("TIMEOUT_FACTOR", 1.5)) * TRANSFER_SECONDS
CHUNK_BYTES = 4096


class SharedLink:
    """Divides LINK_BYTES_PER_SECOND equally among the request bodies."""

    lock = threading.Lock()
    next_time = 0.0
    byte_count = 0

    def __init__(self, stream: Any) -> None:
        self.stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self.stream, name)

    def read(self, size: int) -> bytes:
        body = bytearray()
        while chunk := self.stream.read(min(size - len(body), CHUNK_BYTES)):
            body += chunk
            with SharedLink.lock:
                start_time = max(SharedLink.next_time, time.monotonic() - 0.1)
                SharedLink.next_time = end_time = start_time + len(chunk) / LINK_BYTES_PER_SECOND
                SharedLink.byte_count += len(chunk)
            time.sleep(max(end_time - time.monotonic(), 0))
        return bytes(body)


class SharedLinkRequest(ObjectRequest):
    def setup(self) -> None:
        super().setup()
        self.rfile = SharedLink(self.rfile)  # type: ignore[assignment]

    def do_GET(self) -> None:
        self.path = self.path.replace("start-after=", "continuation-token=")
        super().do_GET()


def run_test(cluster: Cluster) -> Outcome:
    store = ObjectStore(BASE_PORT + 19)
    store.RequestHandlerClass = SharedLinkRequest
    # Ethernet's segment size and a small buffer let each sender see continuous progress.
    store.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    store.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    cluster.start_nodes(range(3))
    cluster.start_nodes(range(3, 9), "stateless")
    cluster.create_database()
    database = cluster.open_database()
    cluster.run_command("backup", "start", BACKUP_URL)
    time.sleep(6)

    start_time = time.monotonic()
    write_seconds = TRANSFER_SECONDS if IS_CONTROL else 10
    for index in range(BURST_MEGABYTES):
        due_time = start_time + index * write_seconds / BURST_MEGABYTES
        time.sleep(max(due_time - time.monotonic(), 0))
        write_random_rows(database, (b"%d" % row for row in range(10)), 100_000)
    transaction = database.create_transaction()
    version = transaction.get_read_version().wait()
    while True:
        status = get_backup_status(cluster)
        seconds = time.monotonic() - start_time
        is_restorable = (status.get("latest_version") or 0) >= version
        if is_restorable or seconds > TIMEOUT_SECONDS:
            break
        time.sleep(1)
    return Outcome(
        is_restorable,
        f"the link needs {TRANSFER_SECONDS:.0f} s for {BURST_MEGABYTES} MB; after {seconds:.0f} s "
        f"it has carried {SharedLink.byte_count / 1e6:.0f} MB, and the lag is "
        f"{status['lag_seconds']:.0f} s; error: {status['error']}",
    )


run_scenario(run_test, memory_mib=1024)
