"""Tests status, configure, drain, maintenance, verify and recover on real processes."""

from pathlib import Path

from harness import LocalCluster, get_error_output, run_cirruskv, wait_until

ROLES = {"coordinator", "controller", "sequencer", "read_version_proxy", "commit_proxy"}
ROLES |= {"resolver", "log", "storage", "distributor", "rate_limiter"}


def get_cluster_error(cluster, *arguments):
    return get_error_output(*arguments, env=cluster.get_environment())


def test_status_lists_every_node_and_role(small_cluster):
    status = small_cluster.wait_until_healthy()
    assert status["problems"] == [] and status["generation"] > 0
    assert {role for node in status["nodes"] for role in node["roles"]} == ROLES
    for node in status["nodes"]:
        assert node["pid"] == small_cluster.get_process_id(node["zone"])
        assert node["data_directory"].endswith(node["zone"]) and node["metrics"]
    assert "available, fully replicated" in small_cluster.run("status").stdout


def test_status_answers_in_an_outage(small_cluster):
    small_cluster.wait_until_healthy()
    names = small_cluster.get_node_names()
    small_cluster.kill_nodes(names[0])
    wait_until(
        lambda: "accept logs in 3 zones" in small_cluster.run("status").stdout, "a stuck recovery"
    )
    assert "--accept-data-loss" in get_cluster_error(small_cluster, "recover")

    small_cluster.kill_nodes(names[1])
    status = small_cluster.get_status()
    assert not status["available"] and status["problems"]
    assert [node["zone"] for node in status["nodes"] if node["alive"]] == [names[2]]

    small_cluster.kill_nodes(names[2])
    assert "no node answers" in get_cluster_error(small_cluster, "status")


def test_configure_changes_role_counts(small_cluster):
    output = small_cluster.run("configure", "--commit-proxies", 2, "--log-groups", 2).stdout
    assert "commit proxies: 2" in output
    expected = {"commit_proxy": 2, "read_version_proxy": 1, "resolver": 1, "log_group": 2}
    wait_until(lambda: small_cluster.get_status()["role_counts"] == expected, "the new counts")
    assert "All replicas agree" in small_cluster.run("verify").stdout
    assert "exceeds the maximum" in get_cluster_error(small_cluster, "configure", "--resolvers", 99)
    assert "not recovering" in get_cluster_error(small_cluster, "recover", "--accept-data-loss")


def test_tenant_quota_without_options_writes_nothing(small_cluster):
    def count_quota_writes():
        names = small_cluster.get_node_names()
        events = [event for name in names for event in small_cluster.read_events(name)]
        return sum(event["event"] == "tenant_quota_set" for event in events)

    small_cluster.run("tenant", "create", "shop")
    small_cluster.run("tenant", "quota", "shop", "--reads-per-second", 7)
    write_count = count_quota_writes()
    assert write_count > 0
    output = small_cluster.run("tenant", "quota", "shop").stdout
    assert output == (
        "reads_per_second 7\ncommits_per_second 0\nstorage_bytes 0\n"
        "read_bytes_per_second 0\nwrite_bytes_per_second 0\n"
    )
    assert count_quota_writes() == write_count


def test_cluster_file_with_host_names(small_cluster, tmp_path):
    environment = small_cluster.get_environment()
    text = Path(environment["FDB_CLUSTER_FILE"]).read_text()
    assert "127.0.0.1" in text
    cluster_file = tmp_path / "named.cluster"
    cluster_file.write_text(text.replace("127.0.0.1", "localhost"))
    result = small_cluster.run("status", "--cluster-file", cluster_file)
    assert "available, fully replicated" in result.stdout


def test_drain_refuses_to_finish_without_a_replacement(small_cluster):
    zone = small_cluster.get_node_names()[0]
    assert "no node has the zone" in get_cluster_error(small_cluster, "drain", "--zone", "unknown")
    result = small_cluster.run("drain", "--zone", zone, "--timeout", 2, check=False)
    assert result.returncode == 1 and "must not be wiped" in result.stderr
    assert "Waiting after" in result.stdout and "member of team" in result.stdout
    small_cluster.run("drain", "--zone", zone, "--undo")
    assert not any(node["drained"] for node in small_cluster.wait_until_healthy()["nodes"])


def test_maintenance_covers_one_zone_of_a_healthy_cluster(cluster):
    cluster.wait_until_healthy()
    zone, other_zone = cluster.find_nodes("storage")[:2]
    assert "--zone" in get_cluster_error(cluster, "maintenance")
    assert "no node has the zone" in get_cluster_error(cluster, "maintenance", "--zone", "unknown")
    assert "3600" in get_cluster_error(cluster, "maintenance", "--zone", zone, "--duration", 3601)
    cluster.run("maintenance", "--zone", zone)
    assert f"Zone {zone} is in maintenance" in cluster.run("status").stdout
    assert "--end" in get_cluster_error(cluster, "maintenance", "--zone", other_zone)

    cluster.kill_nodes(zone)
    wait_until(lambda: not cluster.get_status()["fully_replicated"], "a missing replica")
    cluster.run("maintenance", "--zone", zone, "--duration", 1200)
    cluster.run("maintenance", "--end")
    wait_until(lambda: "maintenance" not in cluster.run("status").stdout, "the end")
    assert "not fully replicated" in get_cluster_error(cluster, "maintenance", "--zone", other_zone)


def test_status_without_a_credential_reports_no_outage(tmp_path):
    cluster = LocalCluster(tmp_path)
    try:
        cluster.start("--combined-nodes", 3, "--tls")
        result = run_cirruskv("status", "--cluster-file", cluster.cluster_file, check=False)
    finally:
        cluster.stop()
    assert result.returncode == 1 and result.stdout == ""
    assert "administrator credential" in result.stderr
