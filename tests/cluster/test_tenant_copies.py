"""Clones, exports, imports, locks and forced deletions, on real processes."""

import json
import time

from backup_support import (
    ModeledTenant,
    get_commit_version,
    get_refusal,
    list_tenants,
    parse_version,
    read_large_rows,
    read_rows,
    run_writers,
    write_large_rows,
)
from harness import BUILD_DIRECTORY, REPOSITORY, run_cirruskv

LIBRARY = BUILD_DIRECTORY / "lib" / "libfdb_c.so"


def get_tenant_status(cluster, name):
    return json.loads(cluster.run("tenant", "status", name, "--json").stdout)


def test_clone_and_export_have_one_version_of_a_written_tenant(make_cluster, tmp_path):
    source = make_cluster("--combined-nodes", 3)
    url = f"file://{tmp_path}/export"
    tenant = ModeledTenant(source, "shop")
    source.run("tenant", "quota", "shop", "--storage", "1GB")
    write_large_rows(source, "shop", 300)
    with run_writers(tenant):
        time.sleep(0.5)
        clone_version = parse_version(source.run("tenant", "clone", "shop", "clone"))
        first_export_version = parse_version(source.run("tenant", "export", "shop", url))
        export_version = parse_version(source.run("tenant", "export", "shop", url))
    assert min(tenant.commits) < clone_version < first_export_version < export_version
    assert read_rows(source, "clone") == tenant.compute_rows(clone_version)
    large_rows = read_large_rows(source, "shop", 300)
    assert read_large_rows(source, "clone", 300) == large_rows
    run_cirruskv("backup", "verify", url)

    target = make_cluster("--combined-nodes", 3)
    assert parse_version(target.run("tenant", "import", url, "moved")) == export_version
    assert read_rows(target, "moved") == tenant.compute_rows(export_version)
    assert read_large_rows(target, "moved", 300) == large_rows
    assert get_tenant_status(target, "moved")["storage_bytes_quota"] == 10**9
    assert get_commit_version(target, "moved") > export_version


def test_wrong_names_and_urls_are_refused(small_cluster, tmp_path):
    export_url, backup_url = f"file://{tmp_path}/export", f"file://{tmp_path}/backup"
    small_cluster.run("tenant", "create", "shop")
    small_cluster.run("tenant", "export", "shop", export_url)
    small_cluster.run("backup", "start", backup_url)
    small_cluster.run("backup", "stop")
    for arguments, expected_message in [
        (("tenant", "clone", "absent", "copy"), "absent does not exist"),
        (("tenant", "clone", "shop", "default"), "exists already"),
        (("tenant", "export", "default", export_url), "holds the export of tenant"),
        (("tenant", "export", "default", export_url), "cirruskv tenant list --json"),
        (("tenant", "export", "shop", backup_url), "holds the backup of this cluster"),
        (("backup", "start", export_url), "holds the export of tenant"),
        (("tenant", "import", backup_url, "copy"), "cirruskv restore --tenant"),
        (("tenant", "import", export_url, "shop"), "exists already"),
        (("tenant", "import", export_url), "URL and NAME"),
        (("tenant", "lock", "absent"), "absent does not exist"),
        (("tenant", "delete", "--force", "shop", "absent"), "absent does not exist"),
    ]:
        assert expected_message in get_refusal(small_cluster, *arguments)
    assert list_tenants(small_cluster) == ["default", "shop"]


def test_lock_survives_a_restart_and_forced_deletion_removes_the_keys(small_cluster):
    small_cluster.run("tenant", "create", "shop")
    small_cluster.run("shell", "--tenant", "shop", input="set key value")
    for _ in range(2):
        small_cluster.run("tenant", "lock", "shop")
    small_cluster.kill_nodes(*small_cluster.get_node_names())
    small_cluster.start()
    refusal = small_cluster.run("shell", "--tenant", "shop", input="clear key", check=False)
    assert "tenant_read_only" in refusal.stderr
    assert get_tenant_status(small_cluster, "shop")["locked"]
    assert read_rows(small_cluster, "shop") == {"key": b"value"}

    small_cluster.run("tenant", "clone", "shop", "clone")
    assert not get_tenant_status(small_cluster, "clone")["locked"]
    small_cluster.run("tenant", "unlock", "shop")
    small_cluster.run("shell", "--tenant", "shop", input="set other value")
    assert "tenant_not_empty" in get_refusal(small_cluster, "tenant", "delete", "shop")
    small_cluster.run("tenant", "delete", "--force", "shop", "clone")
    small_cluster.run("tenant", "create", "shop")
    assert read_rows(small_cluster, "shop") == {}


def test_export_of_release_0_4_0_is_imported(small_cluster):
    fixture = REPOSITORY / "tests" / "fixtures" / "export-0.4.0"
    key = ("--key-file", fixture / "key")
    small_cluster.run("tenant", "import", f"file://{fixture}/store", "shop", *key)
    assert read_rows(small_cluster, "shop") == {"compressed": b"x" * 1000, "short": b"value"}


def test_import_through_the_c_api_is_consistent_or_refused(make_cluster, monkeypatch):
    """The source is a second CirrusKV cluster, behind FoundationDB's C API."""
    source, target = make_cluster("--combined-nodes", 3), make_cluster("--combined-nodes", 3)
    source.run("advance-version", 2**50)
    tenant = ModeledTenant(source, "shop")
    write_large_rows(source, "shop", 200)
    monkeypatch.setenv("CIRRUSKV_TENANT", "shop")
    command = ("tenant", "import", "--foundationdb", source.cluster_file, "--library", LIBRARY)
    with run_writers(tenant):
        result = target.run(*command, "written", check=False)
        # The writers do not touch this prefix.
        target.run(*command, "--prefix", "z", "large")
    if result.returncode == 0:
        assert read_rows(target, "written") == tenant.compute_rows(parse_version(result))
    else:
        assert "source_modified" in result.stderr
        assert "written" not in list_tenants(target)
    assert read_rows(target, "large") == {}
    assert read_large_rows(target, "large", 200) == read_large_rows(source, "shop", 200)

    target.run(*command, "--prefix", "\\x6b", "--strip-prefix", "stripped")
    rows = tenant.compute_rows(max(tenant.commits))
    assert read_rows(target, "stripped") == {key[1:]: value for key, value in rows.items()}
    assert get_commit_version(target, "stripped") > max(tenant.commits)
    assert "cannot load the library" in get_refusal(target, *command[:-1], "/absent.so", "other")
