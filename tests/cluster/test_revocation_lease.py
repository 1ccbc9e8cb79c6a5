"""A node that reaches no majority of the coordinators may have missed revocations."""

import re
import subprocess

import pytest
from harness import LocalCluster, get_error_output, make_command, wait_until

NODE_COUNT = 5


class SecuredCluster(LocalCluster):
    """Each node has its own credential, and its own cluster file without a `.revoked` file."""

    def __init__(self, directory):
        super().__init__(directory)
        self.processes = {}
        self.addresses = [f"127.0.0.1:{self.base_port + index}" for index in range(NODE_COUNT)]
        self.run("init", "--directory", directory, "--coordinators", ",".join(self.addresses))
        for name in (*range(NODE_COUNT), "client"):
            (directory / f"{name}.cluster").write_text(self.cluster_file.read_text())
        for index in range(NODE_COUNT):
            self.issue_credential(f"{index}.pem", "--node")

    def start_nodes(self, *indexes):
        for index in indexes:
            path = self.directory / str(index)
            command = make_command(
                *("server", "-C", f"{path}.cluster", "--credential", f"{path}.pem"),
                *("--listen", self.addresses[index], "--data-directory", path, "--zone", index),
            )
            with open(f"{path}.log", "a") as log_file:
                self.processes[index] = subprocess.Popen(command, stderr=log_file)

    def kill_nodes(self, *indexes):
        for index in indexes:
            self.processes[index].kill()
        for index in indexes:
            self.processes.pop(index).wait()

    def stop(self):
        self.kill_nodes(*self.processes)

    def force_coordinators(self, *arguments):
        """Returns the first result that is a success or a refusal of a credential."""

        def try_command():
            result = self.run("force-coordinators", "--accept-data-loss", *arguments, check=False)
            return (result.returncode == 0 or "revoked" in result.stderr) and result

        return wait_until(try_command, "an answer to `force-coordinators`")


@pytest.fixture
def cluster(tmp_path):
    cluster = SecuredCluster(tmp_path / "cluster")
    try:
        cluster.start_nodes(*range(NODE_COUNT))
        cluster.run("create")
        cluster.run("shell", "-e", "set key value")
        cluster.wait_until_healthy()
        yield cluster
    finally:
        cluster.stop()


def test_isolated_node_refuses_a_revoked_administrator(cluster):
    credential = cluster.issue_credential("revoked.pem", "--administrator")
    cluster.kill_nodes(0)
    cluster.run("shell", "-e", "set key later")
    cluster.run("credential", "revoke", credential)
    cluster.stop()

    cluster.start_nodes(0)
    connection = ("-C", cluster.directory / "client.cluster", "--credential", credential)
    result = cluster.force_coordinators(*connection, cluster.addresses[0])
    assert result.returncode == 1 and "credential confirm" in result.stderr

    cluster.start_nodes(*range(1, NODE_COUNT))
    assert "later" in cluster.run("shell", "-e", "get key").stdout
    assert "has been revoked" in get_error_output("shell", *connection, "-e", "get key")


def test_operator_follows_the_refusals_to_force_the_coordinators(cluster):
    cluster.stop()
    cluster.start_nodes(0, 1)
    commands = []
    while (result := cluster.force_coordinators(*cluster.addresses[:2])).returncode != 0:
        command = re.search("`cirruskv (credential confirm .*?)`", result.stderr)[1]
        assert command not in commands
        commands.append(command)
        cluster.run(*command.split())
    # The administrator on the first node, and the first node on the second.
    assert len(commands) == 2
    assert not list(cluster.directory.glob("*/confirm-credential-*"))

    cluster.start_nodes(*range(2, NODE_COUNT))
    assert "value" in cluster.run("shell", "-e", "get key").stdout


def test_confirmation_needs_a_running_node(tmp_path):
    arguments = ("credential", "confirm", "--data-directory", tmp_path, "0123456789abcdef")
    assert "no node with TLS" in get_error_output(*arguments)
    assert not list(tmp_path.iterdir())
