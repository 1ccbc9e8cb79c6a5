"""Starts TLS nodes that share no cluster file, as on separate machines."""

import os
import shutil
from pathlib import Path

from harness import CIRRUSKV, Cluster

IS_CONTROL = os.environ.get("CONTROL") == "1"


def issue_credential(cluster: Cluster, name: str, *scope: str) -> Path:
    path = cluster.directory / f"{name}.pem"
    authority = cluster.directory / "authority.pem"
    cluster.run_command("credential", "issue", *scope, "--authority", authority, "--output", path)
    return path


def copy_cluster_file(cluster: Cluster, machine_name: str) -> Path:
    """Returns a copy without a `.revoked` file."""
    path = cluster.directory / f"{machine_name}.cluster"
    for stale_path in cluster.directory.glob(f"{path.name}*"):
        stale_path.unlink()
    shutil.copy(cluster.cluster_file, path)
    return path


def start_node(
    cluster, index, credential=None, roles="stateless,log,storage", program=CIRRUSKV, zone=None
):
    path = cluster.directory / f"node-{index}.cluster"
    if not cluster.get_data_directory(index).exists():
        copy_cluster_file(cluster, f"node-{index}")
    command = [program, "server", "--listen", cluster.get_address(index), "--roles", roles]
    command += ["--zone", zone or f"zone-{index % 3}", "--memory", "512MiB", "--cluster-file", path]
    command += ["--data-directory", cluster.get_data_directory(index)]
    command += ["--credential", credential or cluster.directory / "node.pem"]
    with open(cluster.directory / f"node-{index}.log", "a") as log_file:
        cluster.nodes[index] = cluster.start_process(*command, stdout=log_file, stderr=log_file)


def can_write(cluster: Cluster, credential: Path) -> bool:
    path = copy_cluster_file(cluster, "client")
    options = ("--cluster-file", path, "--credential", credential, "--timeout", 10)
    return cluster.try_command("shell", *options, "-e", "get row; set row 1").returncode == 0
