"""Tests which nodes `drain` approves for a wipe, and its undo in an outage."""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import make_command, run_cirruskv, wait_until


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


def start_server(cluster, index, zone):
    """Returns the address and the Popen of a node that `cirruskv local` does not manage."""
    address = f"127.0.0.1:{cluster.base_port + cluster.PORT_COUNT - 1 - index}"
    directory = cluster.directory / f"added-{index}"
    directory.mkdir()
    command = make_command(
        *("server", "--cluster-file", shutil.copy(cluster.cluster_file, directory)),
        *("--listen", address, "--zone", zone, "--data-directory", directory / "data"),
    )
    return address, subprocess.Popen(command, stderr=subprocess.DEVNULL)


def test_zone_is_approved_after_a_restart_of_all_nodes(four_node_cluster):
    cluster = four_node_cluster
    incarnations = cluster.wait_until_healthy()["incarnations"]
    names = cluster.get_node_names()
    cluster.kill_nodes(*names, signal_number=signal.SIGTERM)
    cluster.start()
    assert cluster.wait_until_healthy()["incarnations"] == incarnations
    cluster.run("drain", "--zone", names[-1], "--timeout", 120)


def test_zone_is_not_approved_after_a_restore(four_node_cluster, tmp_path):
    cluster = four_node_cluster
    cluster.wait_until_healthy()
    names = cluster.get_node_names()
    other_address, known_address = (get_node(cluster, name)["address"] for name in names[-2:])
    zone = names[-1]
    cluster.kill_nodes(*names)
    for name in names:
        shutil.copytree(cluster.directory / name, tmp_path / "snapshots" / name)
    cluster.start()

    late_address, late_node = start_server(cluster, 0, zone)
    try:
        cluster.run("drain", other_address, known_address, "--timeout", 120)
        cluster.run("shell", "--execute", "set key after-the-snapshots; get key")
    finally:
        late_node.kill()
        late_node.wait()
    cluster.kill_nodes(*names)
    for name in names:
        shutil.rmtree(cluster.directory / name)
        (tmp_path / "snapshots" / name).rename(cluster.directory / name)
        run_cirruskv("mark-restored", "--id", "1", "--data-directory", cluster.directory / name)
    logs = list((cluster.directory / zone / "logs").glob("*"))
    assert "Affected tenants" not in cluster.start_after_restore()
    cluster.wait_until_healthy()
    assert "after-the-snapshots" not in cluster.run("shell", "--execute", "get key").stdout
    # The plan quarantines the logs of the snapshots, which would block every drain.
    wait_until(lambda: not any(log.exists() for log in logs), "the retirement of the logs")
    for directory in (cluster.directory / zone).glob("quarantine-*"):
        shutil.rmtree(directory)

    result = cluster.run("drain", "--zone", zone, "--timeout", 120, check=False)
    assert result.returncode == 1 and "must not be wiped as a whole" in result.stderr
    assert f"{known_address} can be stopped and wiped" in result.stdout
    assert cluster.run("drain", known_address, late_address, check=False).returncode == 1
    cluster.run("drain", known_address)


def restart_controller(cluster):
    """Returns once a new controller has made the cluster fully replicated."""
    generation = cluster.get_status()["generation"]
    cluster.kill_nodes(*cluster.find_nodes("controller"))
    cluster.start()
    assert cluster.wait_until_healthy()["generation"] > generation


def test_repeated_drain_finds_a_node_that_the_controller_never_saw(small_cluster):
    cluster = small_cluster
    cluster.wait_until_healthy()
    address, server = start_server(cluster, 0, "added")
    try:
        wait_until(lambda: len(cluster.get_status()["nodes"]) == 4, "4 nodes")
        cluster.run("drain", address, "--timeout", 120)
    finally:
        server.kill()
        server.wait()
    restart_controller(cluster)
    assert address not in [node["address"] for node in cluster.get_status()["nodes"]]

    for target in ([address], ["--zone", "added"]):
        assert f"{address} can be stopped and wiped" in cluster.run("drain", *target).stdout


def test_four_coordinators_are_fully_replicated_and_survive_two_losses(make_cluster):
    cluster = make_cluster("--combined-nodes", 5)
    wait_until(lambda: len(cluster.find_nodes("coordinator")) == 5, "5 coordinators")
    drained_zone = cluster.get_node_names()[-1]
    cluster.run("drain", "--zone", drained_zone, "--timeout", 120)
    cluster.kill_nodes(drained_zone)
    assert len(cluster.wait_until_healthy()["coordinators"]) == 4
    wait_until(
        lambda: "with only 4 of 5 coordinators" in cluster.run("status").stdout, "the summary"
    )
    cluster.run("shell", "--execute", "set key acknowledged")

    # Three logs and three replicas on four nodes share at least two.
    lost_zones = sorted(set(cluster.find_nodes("log")) & set(cluster.find_nodes("storage")))[:2]
    surviving_zones = set(cluster.find_nodes("coordinator")) - set(lost_zones)
    addresses = [get_node(cluster, zone)["address"] for zone in sorted(surviving_zones)]
    assert len(addresses) == 2
    cluster.kill_nodes(*lost_zones)
    new_address, new_node = start_server(cluster, 0, "added")
    try:
        wait_until(lambda: "force-coordinators" in cluster.run("status").stdout, "the advice")
        assert not cluster.get_status()["fully_replicated"]
        cluster.run("force-coordinators", "--accept-data-loss", *addresses, new_address)
        wait_until(lambda: cluster.get_status()["available"], "the end of the recovery")
        assert "acknowledged" in cluster.run("shell", "--execute", "get key").stdout
    finally:
        new_node.kill()
        new_node.wait()
