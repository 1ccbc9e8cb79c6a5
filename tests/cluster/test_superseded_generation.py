"""A generation that `recover` has superseded serves nobody once it has met its successor."""

import re
import signal
import subprocess

import pytest
from harness import LocalCluster, make_command, wait_until

ROLES = ("stateless,log", "storage", "stateless,log")


class SingleReplicaCluster(LocalCluster):
    """Node 0 is the only coordinator. It and the client each have their own cluster file."""

    def __init__(self, directory):
        super().__init__(directory)
        self.processes = {}
        self.addresses = [f"127.0.0.1:{self.base_port + index}" for index in range(len(ROLES))]
        self.run("init", "--directory", directory, "--coordinators", self.addresses[0])
        for name in (0, "client"):
            (directory / f"{name}.cluster").write_text(self.cluster_file.read_text())

    def start_node(self, index):
        path = self.directory / str(index)
        command = make_command(
            *("server", "-C", f"{path}.cluster" if index == 0 else self.cluster_file),
            *("--credential", self.directory / "node.pem", "--listen", self.addresses[index]),
            *("--data-directory", path, "--zone", index, "--roles", ROLES[index]),
        )
        with open(f"{path}.log", "a") as log_file:
            self.processes[index] = subprocess.Popen(command, stderr=log_file)

    def stop(self):
        while self.processes:
            _, process = self.processes.popitem()
            process.kill()
            process.wait()

    def try_write(self, *arguments):
        statement = ("--timeout", 5, "-e", "set key value")
        return self.run("shell", *arguments, *statement, check=False).returncode == 0

    def try_recovery(self):
        command = ("recover", "--accept-data-loss", "--without-logs")
        output = self.run(*command, check=False).stdout
        if loss_ids := re.findall(r"^Loss (\w{8})", output, re.MULTILINE):
            self.run(*command, "--accept-loss", *loss_ids, check=False)
        return self.try_write()


@pytest.fixture
def cluster(tmp_path):
    cluster = SingleReplicaCluster(tmp_path / "cluster")
    try:
        cluster.start_node(0)
        cluster.start_node(1)
        cluster.run("create", "--replicas", 1)
        cluster.wait_until_healthy()
        yield cluster
    finally:
        cluster.stop()


def test_superseded_generation_ends_for_good_at_its_first_contact(cluster):
    credential = cluster.issue_credential("revoked.pem", "--tenant", "default")
    connection = ("-C", cluster.directory / "client.cluster", "--credential", credential)
    wait_until(lambda: cluster.try_write(*connection), "a commit before the revocation")

    cluster.processes[0].send_signal(signal.SIGSTOP)
    cluster.start_node(2)
    # Node 1 has lost its only coordinator, so `force-coordinators` requires a confirmed credential.
    administrator = cluster.directory / "administrator.pem"
    cluster.run("credential", "confirm", "--data-directory", cluster.directory / "1", administrator)
    cluster.run("force-coordinators", "--accept-data-loss", cluster.addresses[1])
    wait_until(cluster.try_recovery, "a new generation")
    cluster.run("credential", "revoke", credential)

    cluster.processes[0].send_signal(signal.SIGCONT)
    log_path = cluster.directory / "0.log"
    wait_until(
        lambda: re.search("log_quarantined|node_fenced", log_path.read_text()),
        "the first contact of node 0",
    )
    assert not cluster.try_write(*connection)

    cluster.stop()
    cluster.start_node(0)
    assert not cluster.try_write(*connection)
