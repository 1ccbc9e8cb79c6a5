"""Continuous backup and restore through the command line, on real processes."""

import datetime
import json
import stat
import time

import pytest
from backup_support import (
    ModeledTenant,
    get_backup_status,
    get_commit_version,
    get_refusal,
    list_tenants,
    parse_version,
    read_rows,
    run_writers,
)
from harness import get_error_output, run_cirruskv, wait_until


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "backups").mkdir()
    return tmp_path / "backups" / "main cluster"


@pytest.fixture
def url(directory):
    return f"file://{directory}"


def test_restores_equal_the_model_through_process_failures(cluster, url):
    tenants = [ModeledTenant(cluster, name) for name in ("shop", "billing")]
    cluster.run("backup", "start", url)
    with run_writers(*tenants):
        for role in ("distributor", "log", "sequencer", "storage", "controller"):
            time.sleep(1.5)
            cluster.kill_nodes(wait_until(lambda role=role: cluster.find_nodes(role), role)[0])
            time.sleep(1.5)
            cluster.start()

    for tenant in tenants:
        versions = [*tenant.random.sample(sorted(tenant.commits), 3), max(tenant.commits)]
        for version in [*versions, *(version - 1 for version in versions)]:
            name = f"{tenant.name}-{version}"
            cluster.run("restore", url, "--tenant", tenant.name, "--as", name, "--version", version)
            assert read_rows(cluster, name) == tenant.compute_rows(version)
    assert len(get_backup_status(cluster)["windows"]) == 1
    run_cirruskv("backup", "verify", url)


def test_deleted_tenant_is_restored_to_a_time_with_its_quota(small_cluster, url):
    tenant = ModeledTenant(small_cluster, "shop")
    small_cluster.run("tenant", "quota", "shop", "--storage", "5MB")
    tenant.commit_transactions(50)
    small_cluster.run("backup", "start", url)
    tenant.commit_transactions(50)
    version = max(tenant.commits)
    wait_until(lambda: get_backup_status(small_cluster)["latest_version"] >= version, "the backup")
    moment = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=-5))).isoformat()
    small_cluster.run("shell", "--tenant", "shop", input="clearrange a z")
    small_cluster.run("tenant", "delete", "shop")

    assert "before the deletion" in get_refusal(small_cluster, "restore", url, "--tenant", "shop")
    small_cluster.run("restore", url, "--tenant", "shop", "--time", moment)
    assert read_rows(small_cluster, "shop") == tenant.compute_rows(version)
    assert "storage_bytes 5000000\n" in small_cluster.run("tenant", "quota", "shop").stdout


def test_start_and_stop_can_be_repeated_and_stop_includes_earlier_commits(small_cluster, url):
    status = get_backup_status(small_cluster)
    assert [status[name] for name in ("earliest_version", "latest_version", "lag_seconds")] == [
        None
    ] * 3
    small_cluster.run("backup", "start", url, "--retention", "12h")
    small_cluster.run("backup", "start", url + "/")
    status = get_backup_status(small_cluster)
    assert (status["running"], status["url"], status["retention_seconds"]) == (True, url, 43200)
    assert "backup stop" in get_refusal(small_cluster, "backup", "start", url + "-2")

    tenant = ModeledTenant(small_cluster, "shop")
    tenant.commit_transactions(20)
    small_cluster.run("backup", "stop")
    small_cluster.run("backup", "stop")
    assert not get_backup_status(small_cluster)["running"]
    small_cluster.run("restore", url, "--tenant", "shop", "--as", "copy")
    assert read_rows(small_cluster, "copy") == tenant.compute_rows(max(tenant.commits))


def test_bad_input_and_damage_are_named_and_leave_no_tenant(small_cluster, directory, url):
    ModeledTenant(small_cluster, "shop").commit_transactions(100)
    (directory.parent.parent / "file").touch()
    for bad_url in ("backups", "file://backups", "ftp://host/path"):
        assert "file:///DIRECTORY" in get_refusal(small_cluster, "backup", "start", bad_url)
    below_file = f"file://{directory.parent.parent}/file/backup"
    assert "Not a directory" in get_refusal(small_cluster, "backup", "start", below_file)
    assert "holds no backup" in get_refusal(small_cluster, "restore", url, "--tenant", "shop")
    assert not get_backup_status(small_cluster)["running"]

    small_cluster.run("backup", "start", url)
    small_cluster.run("backup", "stop")
    for arguments, expected_message in [
        (("--tenant", "shop"), "exists already"),
        (("--tenant", "absent"), "no tenant 'absent'"),
        (("--tenant", "shop", "--as", "copy", "--version", 1), "outside the restorable window"),
        (("--tenant", "shop", "--as", "copy", "--version", 2**62), "outside the restorable window"),
        (("--tenant", "shop", "--as", "copy", "--time", "2001-01-01T00:00:00Z"), "outside the"),
        (("--tenant", "shop", "--as", "copy", "--time", "2030-01-01T00:00:00"), "UTC offset"),
    ]:
        assert expected_message in get_refusal(small_cluster, "restore", url, *arguments)

    path = max(directory.rglob("*-pages-*"), key=lambda path: path.stat().st_size)
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    message = f"{path} is damaged"
    assert message in get_refusal(small_cluster, "restore", url, "--tenant", "shop", "--as", "copy")
    assert message in get_error_output("backup", "verify", url)
    assert list_tenants(small_cluster) == ["default", "shop"]


def test_backup_reports_a_lost_directory_and_continues_when_it_returns(
    small_cluster, directory, url
):
    tenant = ModeledTenant(small_cluster, "shop")
    small_cluster.run("backup", "start", url)
    moved_directory = directory.rename(directory.with_name("unmounted"))
    tenant.commit_transactions(100)
    wait_until(lambda: "mounted" in (get_backup_status(small_cluster)["error"] or ""), "an error")
    assert not directory.exists()

    moved_directory.rename(directory)
    wait_until(lambda: get_backup_status(small_cluster)["error"] is None, "the end of the error")
    version = sorted(tenant.commits)[50]
    small_cluster.run("restore", url, "--tenant", "shop", "--as", "copy", "--version", version)
    assert read_rows(small_cluster, "copy") == tenant.compute_rows(version)


def test_start_creates_no_parent_and_shares_its_files_with_the_group(small_cluster, directory, url):
    assert "does not exist" in get_refusal(small_cluster, "backup", "start", url + "/production")
    assert not directory.exists()
    assert (
        "Retention: 1 minute\n"
        in small_cluster.run("backup", "start", url, "--retention", "1m").stdout
    )
    small_cluster.run("backup", "stop")
    paths = [path for path in directory.rglob("*") if path.suffix != ".tmp"]
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o660, 0o2770}


def test_only_an_administrator_can_back_up_or_restore(make_cluster, directory, url):
    cluster = make_cluster("--combined-nodes", 3, "--tls")
    cluster.run("tenant", "create", "shop")
    credential = ("--credential", cluster.issue_credential("shop.pem", "--tenant", "shop"))
    assert "permission_denied" in get_refusal(cluster, "backup", "start", url, *credential)
    assert not directory.exists()

    cluster.run("backup", "start", url)
    restore = ("restore", url, "--tenant", "shop", "--as", "copy")
    for command in [
        ("backup", "stop"),
        ("backup", "status"),
        restore,
        ("advance-version", 2**50),
        ("tenant", "clone", "shop", "clone"),
        ("tenant", "export", "shop", url + "-export"),
        ("tenant", "lock", "shop"),
        ("tenant", "delete", "--force", "shop"),
    ]:
        assert "permission_denied" in get_refusal(cluster, *command, *credential)
    cluster.run(*restore)
    assert list_tenants(cluster) == ["copy", "default", "shop"]


def test_all_tenants_are_restored_into_an_empty_cluster_of_another_size(make_cluster, url):
    source = make_cluster("--combined-nodes", 3)
    source.run("advance-version", 2**55)
    tenants = [ModeledTenant(source, name) for name in ("shop", "billing")]
    source.run("tenant", "create", *(f"idle-{index}" for index in range(1500)))
    source.run("shell", input="set key value")
    source.run("tenant", "quota", "shop", "--storage", "5MB")
    source.run("tenant", "default-quota", "--reads-per-second", 700)
    source.run("tenant", "lock", "idle-7")
    with run_writers(*tenants):
        source.run("backup", "start", url)
    assert source.find_nodes("backup") == source.find_nodes("distributor")
    assert "needs an empty cluster" in get_refusal(source, "restore", url)
    source.run("backup", "stop")

    def describe_tenants(cluster):
        rows = json.loads(cluster.run("tenant", "list", "--json").stdout)
        return [row | {"id": None} for row in rows], cluster.run("tenant", "default-quota").stdout

    expected_description = describe_tenants(source)
    source.stop()
    target = make_cluster("--storage-nodes", 6)
    version = parse_version(target.run("restore", url))
    assert describe_tenants(target) == expected_description
    assert read_rows(target, "default") == {"key": b"value"}
    for tenant in tenants:
        assert read_rows(target, tenant.name) == tenant.compute_rows(max(tenant.commits))
    assert get_commit_version(target, "shop") > version > 2**55


def test_advanced_version_survives_a_restart_and_is_bounded(small_cluster):
    for version in (-1, 2**62 + 1):
        assert str(version) in get_refusal(small_cluster, "advance-version", "--", version)
    small_cluster.run("advance-version", 2**62)
    small_cluster.run("advance-version", 5)
    assert get_commit_version(small_cluster, "default") > 2**62
    small_cluster.kill_nodes(*small_cluster.get_node_names())
    small_cluster.start()
    small_cluster.run("tenant", "create", "shop")
    assert get_commit_version(small_cluster, "shop") > 2**62


def test_encrypted_backup_needs_its_key_and_hides_keys_and_names(
    small_cluster, directory, url, tmp_path
):
    key = "0123456789abcdef" * 4
    key_files = {"key": key, "saved": f"\ufeff{key}\r\n", "wrong": key[::-1], "short": "secret"}
    for name, content in key_files.items():
        (tmp_path / name).write_text(content)
    tenant = ModeledTenant(small_cluster, "confidential")
    tenant.commit_transactions(20)
    small_cluster.run("backup", "start", url, "--key-file", tmp_path / "key")
    tenant.commit_transactions(20)
    assert get_backup_status(small_cluster)["encrypted"]
    small_cluster.run("backup", "stop")
    content = b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())
    assert b"confidential" not in content and b"key0" not in content

    restore = ("restore", url, "--tenant", "confidential", "--as", "copy")
    for arguments, expected_message in [
        ((), "pass its key with --key-file"),
        (("--key-file", tmp_path / "wrong"), "another key"),
        (("--key-file", tmp_path / "short"), "24 to 4096 bytes"),
        (("--key-file", "/dev/zero"), "24 to 4096 bytes"),
        (("--key-file", tmp_path / "absent"), "No such file"),
    ]:
        assert expected_message in get_refusal(small_cluster, *restore, *arguments)
        assert expected_message in get_refusal(small_cluster, "backup", "start", url, *arguments)
        assert expected_message in get_error_output("backup", "verify", url, *arguments)
    assert list_tenants(small_cluster) == ["confidential", "default"]
    run_cirruskv("backup", "verify", url, "--key-file", tmp_path / "saved")
    small_cluster.run(*restore, "--key-file", tmp_path / "saved")
    assert read_rows(small_cluster, "copy") == tenant.compute_rows(max(tenant.commits))
