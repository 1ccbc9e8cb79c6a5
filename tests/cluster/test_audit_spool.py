"""No administrative change applies without its audit event, even while stderr is blocked."""

import fcntl
import json
import os
import subprocess

import pytest
from harness import find_free_ports, get_error_output, make_command, run_cirruskv, wait_until

DELETION_EVENT = '"audit_request","message":"force deletion of tenant \'shop\''


class SingleNode:
    """A cluster of one node with TLS, whose stderr is a full pipe at first."""

    def __init__(self, directory, is_blocking):
        self.directory = directory
        self.address = f"127.0.0.1:{find_free_ports(1)}"
        self.spool_path = directory / "data" / "audit-spool"
        run_cirruskv("init", "--directory", directory, "--coordinators", self.address)
        self.read_descriptor, write_descriptor = os.pipe()
        os.write(write_descriptor, b"\n" * fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ))
        os.set_blocking(write_descriptor, is_blocking)
        self.start_process(write_descriptor)
        os.close(write_descriptor)

    def start_process(self, standard_error):
        command = make_command(
            *("server", "--listen", self.address, "--data-directory", self.directory / "data"),
            *("--credential", self.directory / "node.pem"),
        )
        self.process = subprocess.Popen(command, stderr=standard_error)

    def kill_process(self):
        self.process.kill()
        self.process.wait()


@pytest.fixture
def node(tmp_path, monkeypatch, request):
    monkeypatch.setenv("FDB_CLUSTER_FILE", str(tmp_path / "cirruskv.cluster"))
    monkeypatch.setenv("CIRRUSKV_CREDENTIAL", str(tmp_path / "administrator.pem"))
    node = SingleNode(tmp_path, is_blocking=getattr(request, "param", True))
    try:
        run_cirruskv("create", "--replicas", 1)
        run_cirruskv("tenant", "create", "shop")
        yield node
    finally:
        node.kill_process()
        os.close(node.read_descriptor)


@pytest.mark.parametrize("node", [True, False], ids=["blocking", "nonblocking"], indirect=True)
def test_events_reach_stderr_when_its_reader_resumes(node):
    # Their events exceed the queue in memory.
    for batch_index in range(2):
        names = (f"{batch_index}-{index}".ljust(1000, "x") for index in range(500))
        run_cirruskv("tenant", "create", *names)
    run_cirruskv("tenant", "delete", "--force", "shop")
    log_path = node.directory / "collected.log"
    with open(log_path, "w") as log_file:
        collector = subprocess.Popen("cat", stdin=node.read_descriptor, stdout=log_file)
    try:
        wait_until(lambda: DELETION_EVENT in log_path.read_text(), "the deletion's event")
        wait_until(lambda: not node.spool_path.exists(), "the removal of the spool")
        assert all(json.loads(line) for line in log_path.read_text().split("\n")[:-1] if line)
    finally:
        collector.kill()
        collector.wait()


def test_events_survive_a_crash(node):
    run_cirruskv("tenant", "delete", "--force", "shop")
    node.kill_process()
    log_path = node.directory / "restarted.log"
    with open(log_path, "w") as log_file:
        node.start_process(log_file)
    wait_until(lambda: DELETION_EVENT in log_path.read_text(), "the deletion's event")


def test_only_a_revocation_applies_without_a_spool(node):
    credential = node.directory / "leaked.pem"
    authority = ("--authority", node.directory / "authority.pem")
    run_cirruskv("credential", "issue", *authority, "--administrator", "--output", credential)
    os.truncate(node.spool_path, 256 << 20)
    assert "audit event" in get_error_output("tenant", "delete", "--force", "shop")
    assert "shop" in run_cirruskv("tenant", "list").stdout
    assert "Revoked" in run_cirruskv("credential", "revoke", credential).stdout
