"""Clusters of real processes on three availability zones."""

import collections
import json
import signal
import subprocess

import pytest
from harness import (
    UNTIL_INTERRUPTED,
    find_free_ports,
    finish_bench,
    get_error_output,
    make_command,
    wait_for_measured_commits,
    wait_until,
)

FULL_TOLERANCE = {"zones": 2, "availability_zones": 1, "zones_after_availability_zone": 1}


def list_members(status, availability_zone):
    return [
        node["zone"] for node in status["nodes"] if node["availability_zone"] == availability_zone
    ]


def count_role_by_availability_zone(status, role):
    nodes = [node for node in status["nodes"] if role in node["roles"]]
    return sorted(collections.Counter(node["availability_zone"] for node in nodes).values())


def wait_until_spread(cluster):
    def get_spread_status():
        status = cluster.get_status()
        is_spread = status["fully_replicated"] and status.get("fault_tolerance") == FULL_TOLERANCE
        return is_spread and status

    status = wait_until(get_spread_status, "the full fault tolerance", 120)
    assert count_role_by_availability_zone(status, "coordinator") == [3, 3, 3]
    assert count_role_by_availability_zone(status, "log") == [1, 1, 1]
    labels = {node["address"]: node["availability_zone"] for node in status["nodes"]}
    for team in status["teams"]:
        assert len({labels[member["address"]] for member in team["members"]}) == 3
    return status


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_commits_continue_without_an_availability_zone_and_a_further_log(
    make_cluster, signal_number
):
    cluster = make_cluster("--availability-zones", 3)
    status = wait_until_spread(cluster)
    failed_nodes = list_members(status, "az-0")
    failed_nodes.append(next(log for log in cluster.find_nodes("log") if log not in failed_nodes))
    bench = cluster.spawn("bench", "--workload", "list-append", "--rate", 300, *UNTIL_INTERRUPTED)
    wait_for_measured_commits(bench)
    for name in failed_nodes:
        cluster.signal_node(name, signal_number)

    cluster.run("shell", "--execute", "set key value")
    logs = wait_until(lambda: cluster.find_nodes("log"), "a status that lists the logs")
    assert len(logs) == 3 and not set(logs) & set(failed_nodes)
    finish_bench(bench)

    if signal_number == signal.SIGSTOP:
        cluster.kill_nodes(*failed_nodes)
    cluster.start()
    assert wait_until_spread(cluster)["teams"][0]["members"] == status["teams"][0]["members"]
    cluster.run("verify")


def test_cluster_spreads_after_a_restart_with_labels(make_cluster):
    cluster = make_cluster("--stateless-nodes", 3, "--log-nodes", 6, "--storage-nodes", 9)
    cluster.run("shell", "--execute", "set key value")
    assert "May fail    2 zones\n" in cluster.run("status").stdout
    cluster.stop()
    cluster.start("--availability-zones", 3)
    wait_until_spread(cluster)

    def get_replicated_text():
        text = cluster.run("status").stdout
        return "available, fully replicated" in text and text

    text = wait_until(get_replicated_text, "the text of a fully replicated cluster")
    assert "May fail    2 zones, or 1 availability zone and 1 further zone" in text
    assert "Next team   needs 2 more storage machines" in text
    assert "value" in cluster.run("shell", "--execute", "get key").stdout


def test_directory_restarts_with_respelled_labels(tmp_path):
    address = f"127.0.0.1:{find_free_ports(1)}"
    cluster_file = tmp_path / "cirruskv.cluster"
    cluster_file.write_text(f"test@{address}\n")
    arguments = ["server", "--cluster-file", cluster_file, "--data-directory", tmp_path / "data"]
    for zone, availability_zone in (("DB1", " EU-1"), ("db1\r", "eu-1\r")):
        labels = ["--zone", zone, "--availability-zone", availability_zone]
        command = make_command(*arguments, "--listen", address, *labels)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
            event = next(line for line in server.stderr if "node_started" in line)
            server.kill()
        words = json.loads(event)["message"].lower().split()
        assert words[-7:] == ["in", "zone", "db1", "of", "availability", "zone", "eu-1"]


def test_maintenance_and_drain_take_an_availability_zone(make_cluster):
    cluster = make_cluster("--combined-nodes", 9, "--availability-zones", 3)
    members = list_members(wait_until_spread(cluster), "az-2")
    environment = cluster.get_environment()
    for command in ("maintenance", "drain"):
        error_output = get_error_output(command, "--availability-zone", "az-9", env=environment)
        assert "no node has the availability zone 'az-9'" in error_output

    cluster.run("maintenance", "--availability-zone", "az-2")
    assert "Availability zone az-2 is in maintenance" in json.dumps(cluster.get_status())
    error_output = get_error_output("maintenance", "--zone", "combined-0", env=environment)
    assert "availability zone 'az-2' is in maintenance" in error_output
    cluster.run("maintenance", "--end")

    cluster.run("shell", "--execute", "set key value")
    output = cluster.run("drain", "--availability-zone", "az-2").stdout
    assert output.count("can be stopped and wiped") == len(members)
    cluster.kill_nodes(*members)
    cluster.wait_until_healthy()
    assert "value" in cluster.run("shell", "--execute", "get key").stdout
