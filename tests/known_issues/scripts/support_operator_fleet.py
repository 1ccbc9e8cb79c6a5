"""Nodes with their own zone, labels, cluster file and metrics port, and a checked workload."""

import os
import shutil
import signal
import urllib.error
import urllib.request
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness import BASE_PORT, CIRRUSKV, Cluster, poll_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
METRICS_PORT_OFFSET = 50
ALL_ROLES = "stateless,log,storage"


@dataclass
class NodeSettings:
    zone: str
    roles: str = ALL_ROLES
    availability_zone: str = ""
    program: Path = CIRRUSKV
    arguments: list[str] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)


def get_node_index(address: str) -> int:
    return int(address.rpartition(":")[2]) - BASE_PORT


class Fleet:
    """Node `index` is below METRICS_PORT_OFFSET."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.settings: dict[int, NodeSettings] = {}

    def get_cluster_file(self, index: int) -> Path:
        return self.cluster.directory / f"node-{index}.cluster"

    def add_node(self, index: int, zone: str, roles: str = ALL_ROLES, **options: Any) -> None:
        self.settings[index] = NodeSettings(zone, roles, **options)
        shutil.copy(self.cluster.cluster_file, self.get_cluster_file(index))
        self.start_nodes([index])

    def start_nodes(self, indexes: Iterable[int]) -> None:
        cluster = self.cluster
        for index in indexes:
            settings = self.settings[index]
            command = [settings.program, "server", "--listen", cluster.get_address(index)]
            command += ["--roles", settings.roles, "--zone", settings.zone]
            command += ["--cluster-file", self.get_cluster_file(index)]
            command += ["--data-directory", cluster.get_data_directory(index)]
            command += ["--memory", f"{cluster.memory_mib}MiB", *settings.arguments]
            command += ["--metrics-listen", cluster.get_address(index + METRICS_PORT_OFFSET)]
            if settings.availability_zone:
                command += ["--availability-zone", settings.availability_zone]
            if "CIRRUSKV_CREDENTIAL" in os.environ and "--credential" not in settings.arguments:
                command += ["--credential", cluster.directory / "node.pem"]
            with open(cluster.directory / f"node-{index}.log", "a") as log_file:
                cluster.nodes[index] = cluster.start_process(
                    *command,
                    stdout=log_file,
                    stderr=log_file,
                    env=os.environ | settings.environment,
                )

    def stop_nodes(self, indexes: Iterable[int]) -> None:
        processes = [self.cluster.nodes.pop(index) for index in list(indexes)]
        for process in processes:
            process.send_signal(signal.SIGTERM)
        for process in processes:
            process.wait(30)

    def list_zone_indexes(self, *zones: str) -> list[int]:
        return [index for index, settings in self.settings.items() if settings.zone in zones]

    def fetch_stop_advice(self, index: int) -> tuple[int, str]:
        """Returns the HTTP status and the body of /safe-to-stop, or 0 and the error."""
        url = f"http://{self.cluster.get_address(index + METRICS_PORT_OFFSET)}/safe-to-stop"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(url, timeout=10) as response:
                return response.status, response.read().decode().strip()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError as error:
            return 0, repr(error)

    def list_role_indexes(self, role: str, status: Any = None) -> list[int]:
        nodes = (status or self.cluster.get_status()).get("nodes", [])
        return sorted(
            get_node_index(node["address"])
            for node in nodes
            if node["alive"] and role in node["roles"]
        )

    def describe_problems(self, max_length: int = 400) -> str:
        return "; ".join(self.cluster.get_status().get("problems", []))[:max_length]

    def wait_for_full_replication(self, timeout_seconds: float = 90) -> None:
        if not poll_until(self.cluster.is_fully_replicated, timeout_seconds):
            raise TimeoutError(
                f"not fully replicated within timeout_seconds={timeout_seconds}: "
                + self.describe_problems(1000)
            )
