"""Secrets stay out of files that others can read, out of error messages, and off the network."""

import base64
import os
import stat

import pytest
from harness import get_error_output, run_cirruskv

# No test connects to it, because each command refuses it first.
REMOTE_ENDPOINT = "http://store.invalid"


def get_mode(path):
    return stat.S_IMODE(path.stat().st_mode)


def test_node_keeps_its_files_private_in_an_existing_directory(small_cluster):
    directory = next(small_cluster.directory.glob("*/identity")).parent
    entries = [directory / name for name in ("coordinator", "identity", "identity.copy", "logs")]
    assert [get_mode(path) for path in entries] == [0o600, 0o600, 0o600, 0o700]
    small_cluster.stop()
    foreign_file = directory / "notes.txt"
    foreign_file.touch()
    for path in (directory, foreign_file, *entries):
        path.chmod(0o755 if path.is_dir() else 0o644)
    small_cluster.start()
    assert [get_mode(path) for path in entries] == [0o600, 0o600, 0o600, 0o700]
    assert (get_mode(directory), get_mode(foreign_file)) == (0o755, 0o644)


def test_error_omits_a_key_in_place_of_a_path(tmp_path):
    run_cirruskv("init", "--directory", tmp_path, "--coordinators", "127.0.0.1:1")
    pem = (tmp_path / "node.pem").read_text()
    key_line = pem.partition("-----BEGIN PRIVATE KEY-----\n")[2].splitlines()[1]
    encoded_pem = base64.b64encode(pem.encode()).decode()
    backup_key = os.urandom(32).hex()
    status = ("status", "--cluster-file", tmp_path / "cirruskv.cluster")
    issue = ("credential", "issue", "--node", "--output", tmp_path / "new.pem")
    for secret, arguments in (
        (key_line, (*status, f"--credential={pem}")),
        (key_line, (*status, "--credential", pem)),
        (key_line, (*status, pem)),
        (key_line, ("status", f"--cluster-file={pem}")),
        (key_line, (*issue, f"--authority={pem}")),
        (key_line, ("credential", "show", "--", pem)),
        (encoded_pem[-100:], (*status, "--credential", encoded_pem)),
        (backup_key, ("backup", "verify", f"file://{tmp_path}", "--key-file", backup_key)),
    ):
        result = run_cirruskv(*arguments, check=False)
        assert result.returncode != 0 and "may be a key" in result.stderr, arguments[:2]
        assert secret not in result.stdout + result.stderr
    assert "absent.pem" in get_error_output(*status, "--credential", tmp_path / "absent.pem")


@pytest.mark.parametrize("command", [("backup", "start"), ("tenant", "export", "default")])
def test_cluster_with_tls_sends_no_plaintext_to_a_remote_store(make_cluster, monkeypatch, command):
    cluster = make_cluster("--combined-nodes", 3, "--tls")
    monkeypatch.delenv("AWS_ENDPOINT_URL_S3", raising=False)
    monkeypatch.setenv("AWS_ENDPOINT_URL", REMOTE_ENDPOINT)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "id")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
    result = cluster.run(*command, "s3://backups/cluster", check=False)
    assert result.returncode == 1 and "plaintext" in result.stderr
