"""TLS and credentials on real processes. tests/unit/security covers each kind of request."""

import json
import os
import stat
import subprocess
import time

import pytest
from harness import find_free_ports, get_error_output, make_command, run_cirruskv, wait_until


@pytest.fixture
def secure_cluster(make_cluster):
    cluster = make_cluster("--combined-nodes", 3, "--tls")
    cluster.run("tenant", "create", "shop")
    return cluster


def get_refusal(cluster, credential, *arguments):
    result = cluster.run(*arguments, "--credential", credential, check=False)
    assert result.returncode == 1, result.stdout
    return result.stdout + result.stderr


def test_init_leads_to_a_secure_cluster(tmp_path):
    base_port = find_free_ports(3)
    addresses = [f"127.0.0.1:{base_port + index}" for index in range(3)]
    secrets = tmp_path / "secrets"
    init_arguments = ["init", "--directory", secrets, "--coordinators", ",".join(addresses)]
    run_cirruskv(*init_arguments, umask=0)
    for name in ("authority.pem", "node.pem", "administrator.pem"):
        assert stat.S_IMODE((secrets / name).stat().st_mode) == 0o600
    assert "exists" in get_error_output(*init_arguments)

    cluster_file = ["--cluster-file", secrets / "cirruskv.cluster"]
    administrator = [*cluster_file, "--credential", secrets / "administrator.pem"]
    server = ["server", *cluster_file, "--credential", secrets / "node.pem"]
    servers = [
        subprocess.Popen(
            make_command(*server, "--listen", address, "--zone", address)
            + ["--data-directory", tmp_path / f"data-{index}"]
        )
        for index, address in enumerate(addresses)
    ]
    try:
        run_cirruskv("create", *administrator)
        run_cirruskv("tenant", "create", "shop", *administrator)
        assert json.loads(run_cirruskv("status", "--json", *administrator).stdout)["available"]
        assert "requires TLS" in get_error_output("tenant", "list", *cluster_file)
    finally:
        for process in servers:
            process.kill()
            process.wait()


def test_tenant_credential_cannot_administer(secure_cluster):
    credential = secure_cluster.issue_credential("shop.pem", "--tenant", "shop")
    for command in (
        ["tenant", "list"],
        ["tenant", "create", "other"],
        ["tenant", "delete", "shop"],
        ["configure", "--resolvers", 2],
        ["create"],
        ["verify", "--timeout", 86_400],
        ["credential", "revoke", secure_cluster.directory / "administrator.pem"],
        ["force-coordinators", f"127.0.0.1:{secure_cluster.base_port}", "--accept-data-loss"],
    ):
        assert "permission_denied" in get_refusal(secure_cluster, credential, *command)
    assert secure_cluster.run("tenant", "list").stdout.split() == ["default", "shop"]


def test_server_needs_a_node_credential(secure_cluster, tmp_path):
    arguments = ["--listen", f"127.0.0.1:{find_free_ports(1)}", "--data-directory", tmp_path / "d"]
    credential = secure_cluster.directory / "administrator.pem"
    assert "not a node credential" in get_refusal(secure_cluster, credential, "server", *arguments)


def test_unusable_credential_files(secure_cluster, tmp_path):
    run_cirruskv("init", "--directory", tmp_path / "other", "--coordinators", "127.0.0.1:1")
    (tmp_path / "garbage.pem").write_bytes(os.urandom(500))
    for path, expected in (
        (tmp_path / "missing.pem", "No such file"),
        (tmp_path / "garbage.pem", "has no certificate"),
        (secure_cluster.directory / "authority.pem", "is not a scope"),
        (tmp_path / "other" / "administrator.pem", "does not trust"),
    ):
        assert expected in get_refusal(secure_cluster, path, "tenant", "list")


def test_credential_expires(secure_cluster):
    credential = secure_cluster.issue_credential("a.pem", "--administrator", "--valid-for", "1s")
    time.sleep(1.1)
    assert "has expired" in get_refusal(secure_cluster, credential, "tenant", "list")


def test_revocation_survives_a_restart_and_spares_credentials_in_use(secure_cluster):
    credential = secure_cluster.issue_credential("second.pem", "--administrator")
    secure_cluster.run("tenant", "list", "--credential", credential)
    credential_id = run_cirruskv("credential", "show", credential).stdout.split()[1].rstrip(",")
    assert credential_id in (secure_cluster.directory / "issued-credentials.txt").read_text()

    secure_cluster.run("credential", "revoke", credential_id)
    assert "revoked" in get_refusal(secure_cluster, credential, "tenant", "list")
    secure_cluster.stop()
    secure_cluster.start()
    assert "revoked" in get_refusal(secure_cluster, credential, "tenant", "list")

    administrator = secure_cluster.directory / "administrator.pem"
    for path in (administrator, secure_cluster.directory / "node.pem"):
        output = get_refusal(secure_cluster, administrator, "credential", "revoke", path)
        assert "uses credential" in output


def test_node_credential_is_replaced_without_a_restart(secure_cluster):
    def wait_for_event(event_name):
        def has_event(name):
            return any(event["event"] == event_name for event in secure_cluster.read_events(name))

        wait_until(lambda: all(map(has_event, secure_cluster.get_node_names())), event_name)

    node_file = secure_cluster.directory / "node.pem"
    old_file = secure_cluster.directory / "old.pem"
    old_file.write_text(node_file.read_text())
    node_file.write_text("damaged")
    wait_for_event("credential_not_reloaded")
    secure_cluster.run("tenant", "create", "during")

    secure_cluster.issue_credential("new.pem", "--node").replace(node_file)
    wait_for_event("credential_reloaded")
    wait_until(
        lambda: secure_cluster.run("credential", "revoke", old_file, check=False).returncode == 0,
        "a revocation of the old credential",
    )
    secure_cluster.run("tenant", "create", "after")
    secure_cluster.wait_until_healthy()

    key_line = node_file.read_text().partition("PRIVATE KEY-----\n")[2].splitlines()[0]
    for path in secure_cluster.directory.glob("*.log"):
        assert key_line not in path.read_text()


def test_authority_is_replaced_as_the_documentation_describes(secure_cluster, tmp_path):
    def read_first_certificate(path):
        return "".join(path.read_text().partition("-----END CERTIFICATE-----\n")[:2])

    def replace_node_credential(text):
        def count_reloads(name):
            events = secure_cluster.read_events(name)
            return sum(event["event"] == "credential_reloaded" for event in events)

        counts = {name: count_reloads(name) for name in secure_cluster.get_node_names()}
        (tmp_path / "next.pem").write_text(text)
        (tmp_path / "next.pem").replace(node_file)
        wait_until(lambda: all(count_reloads(name) > counts[name] for name in counts), "a reload")

    node_file = secure_cluster.directory / "node.pem"
    old_administrator = secure_cluster.directory / "administrator.pem"
    old_certificate = read_first_certificate(secure_cluster.directory / "authority.pem")
    run_cirruskv("init", "--directory", tmp_path / "new", "--coordinators", "127.0.0.1:1")
    authority = tmp_path / "new" / "authority.pem"
    replace_node_credential(node_file.read_text() + read_first_certificate(authority))

    authority.write_text(authority.read_text() + old_certificate)
    for scope in ("node", "administrator"):
        output = ("--output", tmp_path / f"{scope}.pem")
        run_cirruskv("credential", "issue", "--authority", authority, f"--{scope}", *output)
    new_administrator = ("--credential", tmp_path / "administrator.pem")
    secure_cluster.run("tenant", "create", "during", *new_administrator)
    replace_node_credential((tmp_path / "node.pem").read_text())

    replace_node_credential(node_file.read_text().removesuffix(old_certificate))
    secure_cluster.run("tenant", "create", "after", *new_administrator)
    assert "permission_denied" in get_refusal(secure_cluster, old_administrator, "tenant", "list")


def test_shell_starts_in_the_tenant_of_its_credential(secure_cluster):
    credential = secure_cluster.issue_credential("shop.pem", "--tenant", "shop")
    secure_cluster.run("shell", "--credential", credential, "--execute", "set seat alice")
    result = secure_cluster.run("shell", "--tenant", "shop", "--execute", "get seat")
    assert result.stdout == "alice\n"
