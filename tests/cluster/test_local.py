"""The life cycle of a local cluster, and the replacement of its coordinators."""

import shutil
import subprocess

import pytest
from harness import get_error_output, is_process_running, wait_until


def list_tenants(cluster):
    return cluster.run("tenant", "list").stdout.split()


def get_coordinator_addresses(cluster_file):
    return set(cluster_file.read_text().strip().partition("@")[2].split(","))


def test_second_start_restarts_only_the_nodes_that_are_down(cluster):
    process_ids = {name: cluster.get_process_id(name) for name in cluster.get_node_names()}
    cluster.kill_nodes("log-0", "storage-0")
    cluster.start()
    restarted = {name for name, old in process_ids.items() if cluster.get_process_id(name) != old}
    assert restarted == {"log-0", "storage-0"}
    nodes = cluster.wait_until_healthy()["nodes"]
    assert {node["zone"]: node["pid"] for node in nodes} == {
        name: cluster.get_process_id(name) for name in process_ids
    }


def test_stop_keeps_the_data(small_cluster):
    small_cluster.run("tenant", "create", "kept")
    process_ids = list(map(small_cluster.get_process_id, small_cluster.get_node_names()))
    small_cluster.stop()
    wait_until(lambda: not any(map(is_process_running, process_ids)), "the exit of all nodes")
    assert not small_cluster.get_status()["available"]
    small_cluster.start()
    assert "kept" in list_tenants(small_cluster)


def test_stop_spares_a_process_that_has_reused_a_recorded_id(small_cluster):
    small_cluster.kill_nodes("combined-0")
    with subprocess.Popen(["sleep", "600"]) as bystander:
        try:
            (small_cluster.directory / "combined-0.pid").write_text(f"{bystander.pid}\n")
            small_cluster.stop()
            assert bystander.poll() is None
        finally:
            bystander.kill()


def test_cluster_can_grow_but_not_shrink(small_cluster):
    small_cluster.start("--storage-nodes", 1)
    assert len(small_cluster.get_status()["nodes"]) == 4
    arguments = ["--directory", small_cluster.directory, "--combined-nodes", 2]
    assert "can only grow" in get_error_output("local", "start", *arguments)


def test_wiped_coordinator_is_replaced_and_a_stale_cluster_file_still_works(cluster, tmp_path):
    stale_file = shutil.copy(cluster.cluster_file, tmp_path / "stale.cluster")
    cluster.kill_nodes("stateless-0", "stateless-1")
    shutil.rmtree(cluster.directory / "stateless-0")
    dead_addresses = {f"127.0.0.1:{cluster.base_port + index}" for index in (0, 1)}
    wait_until(
        lambda: not dead_addresses & get_coordinator_addresses(cluster.cluster_file),
        "a rewritten cluster file",
    )

    cluster.start()
    cluster.kill_nodes("stateless-2", "stateless-3")
    cluster.run("tenant", "create", "after", "--cluster-file", stale_file)
    assert "after" in list_tenants(cluster)


def test_force_coordinators_recovers_from_a_lost_majority(cluster):
    cluster.run("tenant", "create", "kept")
    cluster.kill_nodes("stateless-0", "stateless-1", "stateless-2")
    wait_until(lambda: "coordinators" in " ".join(cluster.get_status()["problems"]), "a diagnosis")

    addresses = [f"127.0.0.1:{cluster.base_port + index}" for index in (3, 4, 5)]
    refusal = cluster.run("force-coordinators", *addresses, check=False)
    assert refusal.returncode == 1
    assert "--accept-data-loss" in refusal.stderr
    cluster.run("force-coordinators", *addresses, "--accept-data-loss")
    cluster.wait_until_healthy()
    assert "kept" in list_tenants(cluster)


@pytest.mark.parametrize(
    ("forces_coordinators", "tls_arguments"), [(False, ()), (True, ()), (False, ("--tls",))]
)
def test_restart_of_all_coordinators_without_a_spare_peer_waits_for_the_operator(
    make_cluster, forces_coordinators, tls_arguments
):
    """Either survivor could have an old disk, and the other one cannot rule that out."""
    small_cluster = make_cluster("--combined-nodes", 3, *tls_arguments)
    small_cluster.run("tenant", "create", "kept")
    small_cluster.stop()
    shutil.rmtree(small_cluster.directory / "combined-2")
    arguments = ["--directory", small_cluster.directory, "--timeout", 2]
    # Every start must fail. The diagnosis needs running nodes, which the first may not have yet.
    wait_until(
        lambda: "force-coordinators" in get_error_output("local", "start", *arguments),
        "a diagnosis",
    )

    if forces_coordinators:
        addresses = get_coordinator_addresses(small_cluster.cluster_file)
        small_cluster.run("force-coordinators", *addresses, "--accept-data-loss")
        # The two remaining logs have restarted too.
        wait_until(
            lambda: "cirruskv recover"
            in small_cluster.get_status().get("recovery", {}).get("waiting_for", ""),
            "a recovery that waits for the lost log",
        )
    small_cluster.run("recover", "--accept-data-loss")
    small_cluster.wait_until_healthy(timeout_seconds=120)
    assert "kept" in list_tenants(small_cluster)
