"""Clusters whose nodes each have one role, one zone and one loopback host address."""

import json
import signal
import subprocess
import time
from collections.abc import Iterable, Mapping
from typing import Any

from harness import BASE_PORT, CIRRUSKV, Cluster
from support_operator import list_role_indexes


def get_machine_address(index: int) -> str:
    return f"127.11.0.{index + 1}:{BASE_PORT + index}"


class Fleet:
    """The node indexes are in this order: stateless, log, storage."""

    def __init__(
        self, cluster: Cluster, *, stateless_count: int, log_count: int, storage_count: int
    ) -> None:
        """Requires: no node has started, and TLS is not yet enabled."""
        self.cluster = cluster
        self.roles = ["stateless"] * stateless_count + ["log"] * log_count
        self.roles += ["storage"] * storage_count
        cluster.get_address = get_machine_address
        cluster.write_cluster_file(cluster.cluster_file, range(cluster.replica_count))

    def start_nodes(
        self, indexes: Iterable[int], environment: Mapping[str, str] | None = None
    ) -> None:
        for index in indexes:
            self.cluster.start_nodes(
                [index], self.roles[index], zone_count=len(self.roles), environment=environment
            )

    def create_database(self) -> None:
        """Starts the nodes that have not started, and waits for full replication."""
        self.start_nodes(sorted(set(range(len(self.roles))) - set(self.cluster.nodes)))
        time.sleep(1)  # All nodes register before the first role placement.
        self.cluster.create_database()

    def find_nodes(self, role: str) -> list[int]:
        """Returns the indexes of the live nodes that run `role`."""
        return list_role_indexes(self.cluster.get_status(), role)


class Benchmark:
    """Runs `cirruskv bench` with `options` in one background process."""

    def __init__(self, cluster: Cluster, *options: object) -> None:
        command = [CIRRUSKV, "bench", "--json", "--quiet", "--no-server-cpu", "--processes", 1]
        self.output_path = cluster.directory / f"bench-{len(cluster.processes)}.out"
        with open(self.output_path, "w") as output_file:
            self.process = cluster.start_process(
                *command, *options, stdout=output_file, stderr=subprocess.STDOUT
            )

    def send_interrupt(self) -> None:
        self.process.send_signal(signal.SIGINT)

    def wait_for_report(self) -> Any:
        exit_code = self.process.wait(150)
        output = self.output_path.read_text()
        report_lines = [line for line in output.splitlines() if line.startswith("{")]
        if not report_lines:
            raise RuntimeError(f"`bench` exited {exit_code} without a report: {output[-500:]}")
        return json.loads(report_lines[-1])
