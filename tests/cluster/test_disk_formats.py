"""Every version must open the data directories in tests/fixtures and read all their data."""

import json
import subprocess
import tarfile

import data_directory_fixture as content
import pytest
from harness import REPOSITORY, LocalCluster, make_command, wait_until

ARCHIVE_PATHS = [REPOSITORY / "tests" / "fixtures" / "disk-format-1.tar.xz"]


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
    wait_until(
        lambda: all("node_started" in path.read_text() for path in cluster.directory.glob("*.log")),
        "the start of all nodes",
    )
    cluster.run("force-coordinators", "--accept-data-loss", *addresses)


@pytest.fixture(params=ARCHIVE_PATHS, ids=lambda path: path.name)
def restored_cluster(request, tmp_path):
    cluster = LocalCluster(tmp_path)
    with tarfile.open(request.param) as archive:
        archive.extractall(cluster.directory)
    content.check_value_locations(cluster.directory)
    names = sorted(path.name for path in cluster.directory.iterdir() if path.is_dir())
    addresses = {name: f"127.0.0.1:{cluster.base_port + index}" for index, name in enumerate(names)}
    cluster_id = cluster.cluster_file.read_text().splitlines()[-1].partition("@")[0]
    cluster.cluster_file.write_text(f"{cluster_id}@{','.join(addresses.values())}\n")
    processes = [start_node(cluster, name, address) for name, address in addresses.items()]
    try:
        move_coordinators(cluster, addresses.values())
        yield cluster
    finally:
        for process in processes:
            process.kill()
            process.wait()


def test_archived_data_directories_open_whole(restored_cluster):
    cluster = restored_cluster
    status = cluster.wait_until_healthy()

    tenants = json.loads(cluster.run("tenant", "list", "--json").stdout)
    assert {tenant["name"]: tenant["commits_per_second_quota"] for tenant in tenants} == {
        **dict.fromkeys([*content.TENANT_NAMES, content.EMPTY_TENANT_NAME], 0),
        content.QUOTA_TENANT_NAME: content.COMMITS_PER_SECOND_QUOTA,
    }

    def read_tenant(tenant_name):
        arguments = ("--tenant", tenant_name, "--execute", r'getrange "" \xff 10000')
        return cluster.run("shell", *arguments).stdout.splitlines()

    for tenant_name in content.TENANT_NAMES:
        assert read_tenant(tenant_name) == content.make_expected_lines(tenant_name)
    assert read_tenant(content.EMPTY_TENANT_NAME) == []
    cluster.run("shell", "--tenant", content.EMPTY_TENANT_NAME, "--execute", "set new value")
    assert read_tenant(content.EMPTY_TENANT_NAME) == ["new value"]
    assert "All replicas agree" in cluster.run("verify").stdout

    # A node that misreads its files could still answer, after a repair from its teammates.
    assert len(status["nodes"]) == content.REPLICA_COUNT
    for node in status["nodes"]:
        events = {record["event"] for record in cluster.read_events(node["zone"])}
        assert {"log_reopened", "storage_opened"} <= events
        assert not {name for name in events if "damaged" in name or "checkpoint" in name}
