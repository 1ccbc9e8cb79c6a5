"""Every version must open the data directories in tests/fixtures and read all their data."""

import json
import re
import tarfile

import data_directory_fixture as content
import history_directory_fixture as history_content
import loaded_directory_fixture as loaded_content
import marker_directory_fixture as marker_content
import pytest
import services_directory_fixture as services_content
from archived_cluster import (
    ARCHIVED_FORMATS,
    CURRENT_FORMAT,
    FIXTURE_DIRECTORY,
    extract_archive,
    move_coordinators,
    read_format_version,
    read_tenant,
    run_nodes,
)
from fixed_address_cluster import FixedAddressCluster
from harness import wait_until

REPAIR_EVENT_PATTERN = re.compile("damaged|checkpoint|undecodable")


@pytest.fixture(params=ARCHIVED_FORMATS)
def restored_cluster(request, tmp_path):
    cluster = extract_archive(f"{request.param}.tar.xz", tmp_path)
    content.check_value_locations(cluster.directory)
    with run_nodes(cluster) as addresses:
        move_coordinators(cluster, addresses)
        yield cluster


def check_absence_of_repairs(cluster, node_count):
    """A node that misreads its files could still answer, after a repair from its teammates."""
    nodes = cluster.get_status()["nodes"]
    assert len(nodes) == node_count
    for node in nodes:
        events = {record["event"] for record in cluster.read_events(node["zone"])}
        assert {"log_reopened", "storage_opened"} <= events
        assert not set(filter(REPAIR_EVENT_PATTERN.search, events))


def wait_for_conversions(cluster):
    """Requires: each node with a copy is a member of a fully replicated team."""
    wait_until(
        lambda: not any(cluster.directory.glob("*/storage/engine-*/CURRENT")),
        "the conversion of all copies to the native engine",
    )


def test_archived_data_directories_open_whole(restored_cluster):
    cluster = restored_cluster
    cluster.wait_until_healthy()

    tenants = json.loads(cluster.run("tenant", "list", "--json").stdout)
    assert {tenant["name"]: tenant["commits_per_second_quota"] for tenant in tenants} == {
        **dict.fromkeys([*content.TENANT_NAMES, content.EMPTY_TENANT_NAME], 0),
        content.QUOTA_TENANT_NAME: content.COMMITS_PER_SECOND_QUOTA,
    }

    for tenant_name in content.TENANT_NAMES:
        assert read_tenant(cluster, tenant_name) == content.make_expected_lines(tenant_name)
    assert read_tenant(cluster, content.EMPTY_TENANT_NAME) == []
    cluster.run("shell", "--tenant", content.EMPTY_TENANT_NAME, "--execute", "set new value")
    assert read_tenant(cluster, content.EMPTY_TENANT_NAME) == ["new value"]
    assert "All replicas agree" in cluster.run("verify").stdout
    check_absence_of_repairs(cluster, content.REPLICA_COUNT)

    version = cluster.run("--version").stdout.split()[-1]
    assert {node["version"] for node in cluster.get_status()["nodes"]} == {version}
    assert cluster.run("status").stdout.count(f" {version} ") == content.REPLICA_COUNT


@pytest.mark.parametrize("archive_name", ARCHIVED_FORMATS)
def test_archived_copies_convert_to_the_native_engine(archive_name, tmp_path):
    cluster = extract_archive(f"{archive_name}.tar.xz", tmp_path)
    with run_nodes(cluster) as addresses:
        move_coordinators(cluster, addresses)
        wait_for_conversions(cluster)
    # After the restart, no cache has the rows.
    with run_nodes(cluster):
        cluster.wait_until_healthy()
        for tenant_name in content.TENANT_NAMES:
            assert read_tenant(cluster, tenant_name) == content.make_expected_lines(tenant_name)
        assert "All replicas agree" in cluster.run("verify").stdout
        check_absence_of_repairs(cluster, content.REPLICA_COUNT)


@pytest.mark.parametrize("archive_name", ARCHIVED_FORMATS)
def test_directories_killed_under_load_survive_an_interrupted_upgrade(archive_name, tmp_path):
    cluster = extract_archive(f"{archive_name}-loaded.tar.xz", tmp_path)
    counts = json.loads((tmp_path / loaded_content.ACKNOWLEDGED_COUNTS_NAME).read_text())
    identity_paths = list(tmp_path.glob("*/identity*"))

    # The kills leave files of both formats: before any recovery, and during the first one.
    with run_nodes(cluster):
        assert set(map(read_format_version, identity_paths)) == {CURRENT_FORMAT}
    with run_nodes(cluster) as addresses:
        move_coordinators(cluster, addresses)
    with run_nodes(cluster):
        for tenant_name, acknowledged_count in counts.items():
            counter_line, *rows = read_tenant(cluster, tenant_name)
            assert len(rows) >= acknowledged_count
            assert rows == [loaded_content.make_row(tenant_name, i) for i in range(len(rows))]
            cluster.run("shell", "--tenant", tenant_name, "--execute", f"add z {len(rows)}")
            assert read_tenant(cluster, tenant_name)[-1] == counter_line.replace("counter", "z", 1)
        wait_until(
            lambda: any(
                "shard_move_completed" in log.read_text() for log in tmp_path.glob("*.log")
            ),
            "the end of the archived shard move",
        )
        assert "All replicas agree" in cluster.run("verify").stdout
        check_absence_of_repairs(cluster, loaded_content.NODE_COUNT)


@pytest.mark.parametrize("is_manifest_damaged", [False, True])
def test_values_of_format_2_with_the_deadline_marker_stay_whole(is_manifest_damaged, tmp_path):
    cluster = extract_archive("release-0.3.0-marker.tar.xz", tmp_path)
    for path in tmp_path.glob("combined-0/logs/*/manifest") if is_manifest_damaged else ():
        path.write_bytes(path.read_bytes()[:-1])
    with run_nodes(cluster) as addresses:
        move_coordinators(cluster, addresses)
        assert read_tenant(cluster, "default") == marker_content.EXPECTED_LINES
        cluster.run("shell", "--execute", "set z 1 900000; clear z")
        wait_for_conversions(cluster)
    with run_nodes(cluster):
        assert read_tenant(cluster, "default") == marker_content.EXPECTED_LINES
        assert "All replicas agree" in cluster.run("verify").stdout


def check_session_rows(cluster, tenant_name):
    rows = services_content.make_session_rows()
    assert read_tenant(cluster, tenant_name) == rows
    for key in (row.split()[0] for row in rows):
        output = cluster.run("shell", "--tenant", tenant_name, "--execute", f"ttl {key}").stdout
        if "expiring" in key:
            assert 0 < int(output) < services_content.TIME_TO_LIVE_MS
        else:
            assert output == "# no deadline\n"


def test_deadlines_feeds_backups_and_a_half_converted_copy_survive(tmp_path, monkeypatch):
    with tarfile.open(FIXTURE_DIRECTORY / "release-0.4.0-services.tar.xz") as archive:
        archive.extractall(tmp_path)
    # A node of 0.4.0 keeps this file of a teammate's checkpoint, but does not obey it.
    for engine_directory in tmp_path.glob("*/storage/engine-*"):
        (engine_directory / "plain-values").touch()
    monkeypatch.chdir(tmp_path)
    backup_url = services_content.BACKUP_URL
    with FixedAddressCluster(tmp_path) as cluster:
        cluster.run("backup", "verify", backup_url)
        cluster.start_nodes()
        wait_for_conversions(cluster)
        check_session_rows(cluster, "sessions")
        assert read_tenant(cluster, "bulk") == services_content.make_bulk_rows()
        version = (tmp_path / services_content.FEED_VERSION_NAME).read_text()
        changes = cluster.run("shell", "--tenant", "sessions", "-e", f"changes all {version}")
        assert [line.partition(" set ")[2] for line in changes.stdout.splitlines()] == (
            services_content.make_session_rows()
        )

        cluster.run("tenant", "import", services_content.EXPORT_URL, "imported")
        check_session_rows(cluster, "imported")
        cluster.run("backup", "stop")
        cluster.run("restore", backup_url, "--tenant", "sessions", "--as", "restored")
        check_session_rows(cluster, "restored")
        assert "All replicas agree" in cluster.run("verify").stdout


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_directories_with_a_forced_history_start_unattended(release, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / f"release-{release}-history.tar.xz") as archive:
        archive.extractall(tmp_path)
    archived_quarantines = set(tmp_path.glob("*/quarantine-*"))
    new_rows = []
    with FixedAddressCluster(tmp_path) as cluster:
        # The second start reads the history as this version has stored it.
        for start_index in range(2):
            cluster.start_nodes()
            history_content.wait_for_all_nodes(cluster)
            cluster.wait_until_healthy()
            new_rows.append(f"new/{start_index} value")
            for tenant_name in history_content.PHASE_NAMES:
                cluster.run("shell", "--tenant", tenant_name, "--execute", f"set {new_rows[-1]}")
                expected_rows = history_content.make_expected_lines(tenant_name) + new_rows
                assert read_tenant(cluster, tenant_name) == expected_rows
            assert "All replicas agree" in cluster.run("verify").stdout
            cluster.stop()
    assert set(tmp_path.glob("*/quarantine-*")) <= archived_quarantines
    for name in cluster.get_node_names():
        events = {record["event"] for record in cluster.read_events(name)}
        assert not set(filter(REPAIR_EVENT_PATTERN.search, events))
