"""Tests what `drain` reports while quarantined data blocks it, and its undo in an outage."""

from pathlib import Path

import pytest
from harness import wait_until


@pytest.fixture
def four_node_cluster(make_cluster):
    return make_cluster("--combined-nodes", 4)


def get_node(cluster, zone):
    return next(node for node in cluster.get_status()["nodes"] if node["zone"] == zone)


def test_quarantined_data_blocks_a_drain(four_node_cluster):
    cluster = four_node_cluster
    cluster.wait_until_healthy()
    zone = cluster.get_node_names()[-1]
    quarantine_directory = Path(get_node(cluster, zone)["data_directory"]) / "quarantine-1"
    quarantine_directory.mkdir()

    with cluster.spawn("drain", "--zone", zone, "--timeout", 120) as drain:
        assert any("quarantined data" in line for line in drain.stdout)
        assert not get_node(cluster, zone)["retired"]
        cluster.run("drain", "--zone", zone, "--undo")
        _, error_output = drain.communicate()
    assert drain.returncode == 1 and "is not drained and must not be wiped" in error_output

    quarantine_directory.rmdir()
    assert "can be stopped and wiped" in cluster.run("drain", "--zone", zone).stdout
    assert get_node(cluster, zone)["retired"]


def test_undo_ends_an_outage_that_a_drained_node_can_end(four_node_cluster):
    cluster = four_node_cluster
    cluster.wait_until_healthy()
    failed_zone, *_, drained_zone = cluster.get_node_names()
    cluster.run("shell", "--execute", "set key value")
    cluster.run("drain", "--zone", drained_zone)
    cluster.kill_nodes(failed_zone)
    wait_until(lambda: "drain --undo" in cluster.run("status").stdout, "a blocked recovery")
    cluster.run("drain", "--zone", drained_zone, "--undo")
    wait_until(lambda: cluster.get_status()["available"], "the end of the recovery")
    assert "value" in cluster.run("shell", "--execute", "get key").stdout
