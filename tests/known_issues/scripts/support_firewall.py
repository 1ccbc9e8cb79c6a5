"""Runs a scenario in its own network namespace, whose firewall can separate nodes. Needs root."""

import ctypes
import os
import subprocess
from collections.abc import Iterable
from typing import Any

from harness import BASE_PORT, Cluster, Process

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 50000


class Firewall:
    """Node `index` runs in group FIRST_GROUP_ID + index, which identifies its sockets."""

    def __init__(self, cluster: Cluster) -> None:
        """Requires: no node has started, and no database is open."""
        name = f"{os.environ.get('NAMESPACE_PREFIX', 'cirruskv')}-{os.getpid()}"
        subprocess.run(["ip", "netns", "add", name], check=True)
        try:
            with open(f"/run/netns/{name}") as namespace_file:
                if ctypes.CDLL(None, use_errno=True).setns(namespace_file.fileno(), CLONE_NEWNET):
                    raise OSError(ctypes.get_errno(), f"setns of namespace {name} failed")
        finally:
            subprocess.run(
                ["ip", "netns", "delete", name], check=True
            )  # It ends with its processes.
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        start_process = cluster.start_process

        def start_process_in_group(*command: object, **options: Any) -> Process:
            if "--listen" in command:
                port = int(str(command[command.index("--listen") + 1]).rpartition(":")[2])
                options["group"] = FIRST_GROUP_ID + port - BASE_PORT
            return start_process(*command, **options)

        cluster.start_process = start_process_in_group

    def block_connections(self, source_index: int, destination_indexes: Iterable[int]) -> None:
        """Drops the packets of the connections that `source_index` opens to the given nodes."""
        rules = "".join(
            f"meta skgid {FIRST_GROUP_ID + source_index} tcp dport {BASE_PORT + index} drop\n"
            for index in destination_indexes
        )
        script = "table ip faults { chain output { type filter hook output priority 0\n"
        script += f"{rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
