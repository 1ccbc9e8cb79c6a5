"""The slow uploads of two tenants must not delay the large commit of a third.

A relay at the node's public address limits four clients to 2 MB/s each. With CONTROL=1 all four
use one tenant, which gets only half of the node's budget.
"""

import contextlib
import socket
import subprocess
import sys
import threading
import time

from harness import (
    BASE_PORT,
    CIRRUSKV,
    Cluster,
    Outcome,
    run_scenario,
    wait_until,
    write_random_rows,
)
from support_recovery import IS_CONTROL

UPLOAD_BYTES_PER_SECOND = 2_000_000
UPLOADER_SOURCE = """
import sys, fdb
fdb.api_version(730)
transaction = fdb.open().open_tenant(sys.argv[1].encode()).create_transaction()
for index in range(83):
    transaction.set(b"%d" % index, bytes(100_000))
print(flush=True)
sys.stdin.read()
transaction.commit().wait()
"""


class Relay:
    """Forwards BASE_PORT to the next port. `is_slow` applies to the connections that open later."""

    def __init__(self) -> None:
        self.is_slow = False
        self.slow_upload_sockets: set[socket.socket] = set()
        self.listener = socket.create_server(("127.0.0.1", BASE_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            with contextlib.suppress(ConnectionRefusedError):
                self.connect_client(self.listener.accept()[0])

    def connect_client(self, client: socket.socket) -> None:
        node = socket.create_connection(("127.0.0.1", BASE_PORT + 1))
        for arguments in ((client, node, self.is_slow), (node, client, False)):
            threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source: socket.socket, target: socket.socket, is_slow: bool) -> None:
        byte_count = 0
        with contextlib.suppress(OSError):
            while content := source.recv(65536):
                target.sendall(content)
                byte_count += len(content)
                if is_slow and byte_count > 100_000:
                    self.slow_upload_sockets.add(source)
                    time.sleep(len(content) / UPLOAD_BYTES_PER_SECOND)
            target.shutdown(socket.SHUT_WR)


def start_uploads(cluster: Cluster, tenant_names: list[str]) -> None:
    command = (sys.executable, "-c", UPLOADER_SOURCE)
    with contextlib.ExitStack() as start_signals:
        for name in tenant_names:
            process = cluster.start_process(
                *command, name, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            assert process.stdin is not None and process.stdout is not None
            process.stdout.readline()
            start_signals.callback(process.stdin.close)


def reproduce_defect(cluster: Cluster) -> Outcome:
    relay = Relay()
    addresses = ("--listen", cluster.get_address(1), "--public-address", cluster.get_address(0))
    options = ("--data-directory", cluster.get_data_directory(0), "--memory", "512MiB")
    cluster.start_process(CIRRUSKV, "server", *addresses, *options, "--log-level", "error")
    cluster.create_database()
    for name in ("first", "second"):
        cluster.run_command("tenant", "create", name)
    database = cluster.open_database()
    keys = [b"%d" % index for index in range(10)]
    write_random_rows(database, keys, 100_000)

    relay.is_slow = True
    tenant_names = ["first", "first" if IS_CONTROL else "second"] * 2
    start_uploads(cluster, tenant_names)
    wait_until(lambda: len(relay.slow_upload_sockets) >= 2 * len(set(tenant_names)), "the uploads")
    start_time = time.monotonic()
    write_random_rows(database, keys, 100_000)
    elapsed_seconds = time.monotonic() - start_time
    return Outcome(elapsed_seconds < 2, f"a commit of 1 MB took {elapsed_seconds:.2f} s")


if __name__ == "__main__":
    run_scenario(reproduce_defect, replica_count=1)
