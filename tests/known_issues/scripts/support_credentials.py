"""Shared code of the scenarios with TLS."""

import os
from pathlib import Path

from harness import Cluster


def enable_tls(cluster: Cluster) -> None:
    """Requires: no node has started."""
    cluster.cluster_file.unlink()
    coordinators = ",".join(map(cluster.get_address, range(cluster.replica_count)))
    cluster.run_command("init", "--directory", cluster.directory, "--coordinators", coordinators)
    os.environ["CIRRUSKV_CREDENTIAL"] = str(cluster.directory / "administrator.pem")


def issue_credential(cluster: Cluster, file_name: str, *scope_arguments: str) -> Path:
    path = cluster.directory / file_name
    options = ("--authority", cluster.directory / "authority.pem", "--output", path)
    cluster.run_command("credential", "issue", *options, *scope_arguments)
    return path


def copy_cluster_file(cluster: Cluster, file_name: str) -> dict[str, str]:
    """Returns the environment of a process on another machine, which has no `.revoked` file."""
    path = cluster.directory / file_name
    path.write_text(cluster.cluster_file.read_text())
    return {"FDB_CLUSTER_FILE": str(path)}
