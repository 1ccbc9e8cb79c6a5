"""A cluster whose nodes have the same addresses in every run.

An archive of such a cluster starts without `move-node` and `force-coordinators`, as in an upgrade.
"""

import socket
import subprocess

from harness import LocalCluster, make_command, wait_until

HOST = "127.3.0.1"
LOCK_PORT = 14499
BASE_PORT = 14500
NODE_COUNTS = {"stateless": 5, "log": 3, "storage": 3}


def try_bind(lock_socket):
    try:
        lock_socket.bind((HOST, LOCK_PORT))
    except OSError:
        return False
    return True


class FixedAddressCluster(LocalCluster):
    """A context manager that waits until no other process uses the addresses."""

    def __init__(self, directory):
        super().__init__(directory)
        self.processes = {}
        self.server_arguments = ()
        self.lock_socket = socket.socket()

    def __enter__(self):
        wait_until(lambda: try_bind(self.lock_socket), f"the release of {HOST}:{LOCK_PORT}", 600)
        return self

    def __exit__(self, *exception):
        self.stop()
        self.lock_socket.close()

    def get_node_names(self):
        return [f"{role}-{index}" for role, count in NODE_COUNTS.items() for index in range(count)]

    def get_address(self, name):
        return f"{HOST}:{BASE_PORT + self.get_node_names().index(name)}"

    def start_nodes(self, *names):
        """Starts `names`; by default, all nodes that are down."""
        for name in names or sorted(set(self.get_node_names()) - set(self.processes)):
            command = make_command(
                "server",
                *("--cluster-file", self.cluster_file, "--listen", self.get_address(name)),
                *("--data-directory", self.directory / name, "--zone", name),
                *("--roles", name.partition("-")[0]),
                *self.server_arguments,
            )
            with open(self.directory / f"{name}.log", "a") as log_file:
                self.processes[name] = subprocess.Popen(command, stderr=log_file)

    def kill_nodes(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def stop(self):
        self.kill_nodes(*self.processes)
