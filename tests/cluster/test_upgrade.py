"""Upgrades the archived cluster of each disk format, and running clusters of release 0.3.0.

The latter run with `-m manual`, and need that release's build in $RELEASE_0_3_BUILD_DIRECTORY.
"""

import contextlib
import os
import re
import subprocess
from pathlib import Path

import data_directory_fixture as content
import harness
import pytest
from archived_cluster import (
    ARCHIVED_FORMATS,
    CURRENT_FORMAT,
    extract_archive,
    move_coordinators,
    read_tenant,
    run_nodes,
)
from harness import UNTIL_INTERRUPTED, finish_bench, wait_for_measured_commits, wait_until

PREVIOUS_BUILD = Path(os.environ.get("RELEASE_0_3_BUILD_DIRECTORY", ""))
CURRENT_PROGRAM = harness.CIRRUSKV
PREVIOUS_PROGRAM = PREVIOUS_BUILD / "bin" / "cirruskv"
LOAD_ARGUMENTS = ("--tenants", 8, "--keys", 4000, "--clients", 16, "--processes", 1)
NODE_REFUSAL = "runs CirrusKV 0.3.0 or older"


@pytest.fixture
def select_program(monkeypatch):
    if not PREVIOUS_PROGRAM.exists():
        pytest.skip("RELEASE_0_3_BUILD_DIRECTORY names no build")
    monkeypatch.setattr(harness, "CIRRUSKV", PREVIOUS_PROGRAM)
    return lambda program: monkeypatch.setattr(harness, "CIRRUSKV", program)


def wait_for_outage(bench):
    for line in bench.stderr:
        if "commits/s" in line and int(line.split()[3]) == 0:
            return
    raise AssertionError(f"{bench.args} has ended")


def test_each_earlier_disk_format_has_an_archive():
    assert set(ARCHIVED_FORMATS.values()) == set(range(1, CURRENT_FORMAT))


@pytest.mark.parametrize("archive_name", ARCHIVED_FORMATS)
def test_upgraded_archive_keeps_old_and_new_commits_through_a_kill(archive_name, tmp_path):
    cluster = extract_archive(f"{archive_name}.tar.xz", tmp_path)
    library = harness.BUILD_DIRECTORY / "lib" / "libfdb_c.so"
    with contextlib.ExitStack() as cleanup:
        with run_nodes(cluster) as addresses:
            move_coordinators(cluster, addresses)
            cluster.wait_until_healthy()
            arguments = ("--library", library, *LOAD_ARGUMENTS, *UNTIL_INTERRUPTED)
            bench = cleanup.enter_context(cluster.spawn("bench", *arguments))
            cleanup.callback(bench.kill)
            wait_for_measured_commits(bench, timeout_seconds=60)
        wait_for_outage(bench)
        with run_nodes(cluster):
            wait_for_measured_commits(bench, timeout_seconds=120)
            finish_bench(bench)
            cluster.wait_until_healthy()
            for tenant_name in content.TENANT_NAMES:
                assert read_tenant(cluster, tenant_name) == content.make_expected_lines(tenant_name)
            assert "All replicas agree" in cluster.run("verify").stdout


@pytest.mark.manual
@pytest.mark.parametrize("tls_arguments", [(), ("--tls",)], ids=["plaintext", "tls"])
@pytest.mark.parametrize(
    "client_build", [PREVIOUS_BUILD, harness.BUILD_DIRECTORY], ids=["previous", "current"]
)
def test_client_library_commits_through_the_upgrade(
    select_program, make_cluster, client_build, tls_arguments
):
    cluster = make_cluster("--combined-nodes", 4, *tls_arguments)
    library = client_build / "lib" / "libfdb_c.so"
    with cluster.spawn("bench", "--library", library, *LOAD_ARGUMENTS, *UNTIL_INTERRUPTED) as bench:
        try:
            wait_for_measured_commits(bench)
            cluster.kill_nodes(*cluster.get_node_names())
            wait_for_outage(bench)
            select_program(CURRENT_PROGRAM)
            cluster.start()
            wait_for_measured_commits(bench, timeout_seconds=60)
            finish_bench(bench)
        finally:
            bench.kill()
    assert "All replicas agree" in cluster.run("verify").stdout


@pytest.mark.manual
def test_previous_tool_starts_no_history(select_program, make_cluster):
    select_program(CURRENT_PROGRAM)
    cluster = make_cluster("--stateless-nodes", 5, "--log-nodes", 3, "--storage-nodes", 3)
    address = cluster.wait_until_healthy()["nodes"][0]["address"]
    select_program(PREVIOUS_PROGRAM)
    cluster.run("tenant", "create", "shop")
    assert "value" in cluster.run("shell", "--tenant", "shop", "-e", "set k value; get k").stdout

    cluster.kill_nodes(*cluster.find_nodes("log"))
    for arguments in (["force-coordinators", address], ["recover"], ["recover", "--without-logs"]):
        result = cluster.run(*arguments, "--accept-data-loss", check=False)
        assert result.returncode == 1 and "need cirruskv 0.4.0 or newer" in result.stderr


@pytest.mark.manual
def test_nodes_of_both_versions_refuse_each_other(select_program, make_cluster):
    cluster = make_cluster("--combined-nodes", 3)
    cluster.run("shell", "-e", "set key value")
    new_name = cluster.get_node_names()[0]
    cluster.kill_nodes(new_name)
    arguments = [
        *("server", "-C", cluster.cluster_file, "--listen", f"127.0.0.1:{cluster.base_port}"),
        *("--data-directory", cluster.directory / new_name, "--zone", new_name),
    ]
    log_path = cluster.directory / f"{new_name}.log"
    server_ports = {cluster.base_port + 1, cluster.base_port + 2}

    def has_refused_both_directions():
        ports = set(map(int, re.findall(rf":(\d+) {NODE_REFUSAL}", log_path.read_text())))
        return ports > server_ports

    with (
        log_path.open("a") as log_file,
        subprocess.Popen([CURRENT_PROGRAM, *arguments], stderr=log_file) as node,
    ):
        try:
            wait_until(has_refused_both_directions, "refusals of both directions")
        finally:
            node.kill()
    assert "unsupported_format" in harness.get_error_output(*arguments)

    select_program(CURRENT_PROGRAM)
    forced_address = f"127.0.0.1:{cluster.base_port + 1}"
    result = cluster.run("force-coordinators", "--accept-data-loss", forced_address, check=False)
    assert result.returncode == 1 and NODE_REFUSAL in result.stderr
    cluster.stop()
    cluster.start()
    assert "value" in cluster.run("shell", "-e", "get key").stdout
