"""No restore makes a revoked credential valid again."""

import json
import re
import shutil

import pytest
from harness import get_error_output, wait_until
from test_revocation_lease import NODE_COUNT, SecuredCluster

NODE_INDEXES = range(NODE_COUNT)


@pytest.fixture
def cluster(tmp_path):
    cluster = SecuredCluster(tmp_path / "cluster")
    cluster.issue_credential("leaked.pem", "--administrator")
    try:
        cluster.start_nodes(*NODE_INDEXES)
        cluster.run("create")
        cluster.run("shell", "-e", "set key value")
        yield cluster
    finally:
        cluster.stop()


def revoke_leaked_credential(cluster):
    cluster.run("credential", "revoke", cluster.directory / "leaked.pem")


def check_leaked_credential_is_refused(cluster):
    cluster_file = ("-C", cluster.directory / "client.cluster")
    credential = ("--credential", cluster.directory / "leaked.pem")
    output = get_error_output("shell", *cluster_file, *credential, "-e", "get key")
    assert "has been revoked" in output


def wipe_nodes(cluster):
    cluster.stop()
    for index in NODE_INDEXES:
        shutil.rmtree(cluster.directory / str(index))


def test_create_applies_the_revoked_file(cluster):
    revoke_leaked_credential(cluster)
    wipe_nodes(cluster)
    cluster.start_nodes(*NODE_INDEXES)
    cluster.run("create")
    check_leaked_credential_is_refused(cluster)


def test_create_refuses_a_revoked_coordinator(cluster):
    wipe_nodes(cluster)
    credential_id = cluster.run("credential", "show", cluster.directory / "1.pem").stdout.split()[1]
    (cluster.directory / "cirruskv.cluster.revoked").write_text(credential_id.rstrip(","))
    cluster.start_nodes(*NODE_INDEXES)

    def is_refused():
        result = cluster.run("create", "--timeout", 2, check=False)
        assert result.returncode == 1
        return "no valid node credential" in result.stderr

    wait_until(is_refused, "the refusal of the coordinator")


def test_restore_applies_the_revocations_after_its_version(cluster):
    url = f"file://{cluster.directory}/backup"
    (cluster.directory / "backup").mkdir()
    cluster.run("backup", "start", url)
    status = json.loads(cluster.run("backup", "status", "--json").stdout)
    revoke_leaked_credential(cluster)
    cluster.run("backup", "stop")
    wipe_nodes(cluster)
    (cluster.directory / "cirruskv.cluster.revoked").unlink()
    cluster.start_nodes(*NODE_INDEXES)
    cluster.run("create")
    output = cluster.run("restore", url, "--version", status["latest_version"]).stdout
    assert "Applied 1 revocations" in output
    assert "value" in cluster.run("shell", "-e", "get key").stdout
    check_leaked_credential_is_refused(cluster)


def test_recover_applies_the_revoked_file(cluster, tmp_path):
    cluster.stop()
    for index in NODE_INDEXES:
        shutil.copytree(cluster.directory / str(index), tmp_path / str(index))
    cluster.start_nodes(*NODE_INDEXES)
    cluster.run("shell", "-e", "set key later")
    cluster.wait_until_healthy()
    revoke_leaked_credential(cluster)
    wipe_nodes(cluster)
    for index in NODE_INDEXES:
        directory = shutil.move(tmp_path / str(index), cluster.directory)
        cluster.run("mark-restored", "--data-directory", directory, "--id", "0123456789abcdef")
    cluster.start_nodes(*NODE_INDEXES)

    def accept_plan():
        listing = cluster.run("recover", check=False)
        assert "Applied" not in listing.stdout or "nothing has changed" not in listing.stderr
        plan = re.search(r"--accept-plan (\w+)", listing.stdout)
        return (
            plan and cluster.run("recover", "--accept-plan", plan[1], check=False).returncode == 0
        )

    wait_until(accept_plan, "the acceptance of a plan")
    assert "value" in cluster.run("shell", "-e", "get key").stdout
    check_leaked_credential_is_refused(cluster)


def test_unreadable_revoked_file_is_reported(cluster):
    (cluster.directory / "cirruskv.cluster.revoked").mkdir()
    assert "cannot read the revoked credentials" in cluster.run("tenant", "list").stderr
    assert cluster.run("recover", check=False).returncode == 1


def test_unlisted_id_is_refused_but_not_reported_as_revoked(cluster):
    leaked = cluster.directory / "leaked.pem"
    credential_id = cluster.run("credential", "show", leaked).stdout.split()[1].rstrip(",")
    ledger = cluster.directory / "issued-credentials.txt"
    ledger.write_text(ledger.read_text().replace(credential_id, "0" * 16))
    result = cluster.run("credential", "revoke", credential_id, check=False)
    assert (result.returncode, result.stdout) == (1, "") and credential_id in result.stderr
    check_leaked_credential_is_refused(cluster)
