"""Every command accepts the names that `tenant list` prints."""

import pytest


@pytest.mark.parametrize("name", [r"\x02shop\x00", r"a\x5cx41]"])
def test_commands_accept_a_listed_name(make_cluster, tmp_path, name):
    cluster = make_cluster("--combined-nodes", 1, "--replicas", 1, "--tls")
    cluster.run("tenant", "create", name)
    # The shell's own syntax names the same bytes.
    cluster.run("shell", "--execute", f"use {name}; set key value")
    assert set(cluster.run("tenant", "list").stdout.splitlines()) == {name, "default"}

    cluster.run("feed", "create", name, name, "--prefix", "")
    assert cluster.run("feed", "list", name).stdout.count(name) == 2
    cluster.run("feed", "delete", name, name)
    cluster.issue_credential("tenant.pem", "--tenant", name)
    for command in ("quota", "status", "lock", "unlock"):
        cluster.run("tenant", command, name)

    export_url, backup_url = (
        f"file://{tmp_path}/{directory}" for directory in ("export", "backup")
    )
    cluster.run("tenant", "clone", name, f"{name}1")
    cluster.run("tenant", "export", name, export_url)
    cluster.run("tenant", "import", export_url, f"{name}2")
    cluster.run("backup", "start", backup_url)
    cluster.run("restore", backup_url, "--tenant", name, "--as", f"{name}3")
    names = [f"{name}{suffix}" for suffix in ("", 1, 2, 3)]
    for tenant_name in names:
        assert cluster.run("shell", "--tenant", tenant_name, "-e", "get key").stdout == "value\n"
    cluster.run("tenant", "delete", "--force", *names)
    assert cluster.run("tenant", "list").stdout == "default\n"
