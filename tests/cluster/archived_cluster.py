"""Starts this version's nodes on the archived data directories of earlier releases."""

import re
import subprocess
import tarfile
from contextlib import contextmanager

from harness import REPOSITORY, LocalCluster, make_command, wait_until

FIXTURE_DIRECTORY = REPOSITORY / "tests" / "fixtures"
ARCHIVED_FORMATS = {"disk-format-1": 1, "disk-format-2": 2, "release-0.3.0": 2, "release-0.4.0": 3}
CURRENT_FORMAT = 4


def read_format_version(path):
    return int.from_bytes(path.read_bytes()[8:12], "little")


def read_tenant(cluster, tenant_name):
    arguments = ("--tenant", tenant_name, "--execute", r'getrange "" \xff 10000')
    return cluster.run("shell", *arguments).stdout.splitlines()


def start_node(cluster, name, address):
    command = make_command(
        "server",
        *("--cluster-file", cluster.cluster_file, "--listen", address),
        *("--data-directory", cluster.directory / name, "--zone", name),
    )
    with open(cluster.directory / f"{name}.log", "w") as log_file:
        return subprocess.Popen(command, stderr=log_file)


def move_coordinators(cluster, addresses):
    """The register holds the coordinators' old addresses, so an operator must replace them."""
    cluster.run("force-coordinators", "--accept-data-loss", *addresses)


def get_addresses(cluster):
    names = sorted(path.name for path in cluster.directory.iterdir() if path.is_dir())
    return {name: f"127.0.0.1:{cluster.base_port + index}" for index, name in enumerate(names)}


def extract_archive(archive_name, directory):
    with tarfile.open(FIXTURE_DIRECTORY / archive_name) as archive:
        archive.extractall(directory)
    format_version = ARCHIVED_FORMATS[re.sub(r"(-loaded|-marker)?\.tar\.xz", "", archive_name)]
    assert set(map(read_format_version, directory.glob("*/identity*"))) == {format_version}
    cluster = LocalCluster(directory)
    for name, address in get_addresses(cluster).items():
        # Since disk format 2, a directory records the address of its node.
        if read_format_version(directory / name / "identity") >= 2:
            location = ("--data-directory", directory / name, "--public-address", address)
            cluster.run("move-node", *location)
    return cluster


@contextmanager
def run_nodes(cluster):
    """Yields the nodes' addresses, and kills the nodes afterwards."""
    addresses = get_addresses(cluster)
    cluster_id = cluster.cluster_file.read_text().splitlines()[-1].partition("@")[0]
    cluster.cluster_file.write_text(f"{cluster_id}@{','.join(addresses.values())}\n")
    processes = [start_node(cluster, name, address) for name, address in addresses.items()]
    try:
        logs = list(cluster.directory.glob("*.log"))
        wait_until(lambda: all("node_started" in log.read_text() for log in logs), "all starts")
        yield addresses.values()
    finally:
        for process in processes:
            process.kill()
            process.wait()
