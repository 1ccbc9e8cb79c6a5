"""A copied data directory runs only after `cirruskv move-node`, and then replaces its original."""

import shutil
import subprocess

from harness import get_error_output, make_command, run_cirruskv, wait_until

NODE_NAME = "combined-0"


def make_server_arguments(cluster, data_directory, address, zone=NODE_NAME):
    return (
        *("server", "--cluster-file", cluster.cluster_file, "--zone", zone),
        *("--data-directory", data_directory, "--listen", address),
    )


def test_copy_is_refused_until_it_is_moved_and_the_original_afterwards(small_cluster):
    cluster = small_cluster
    cluster.run("shell", "--execute", "set key value")
    original_directory, copy_directory = cluster.directory / NODE_NAME, cluster.directory / "copy"
    old_address, new_address = (f"127.0.0.1:{cluster.base_port + offset}" for offset in (0, 10))
    original = make_server_arguments(cluster, original_directory, old_address)
    copy = make_server_arguments(cluster, copy_directory, new_address)
    move = ("move-node", "--public-address", new_address, "--data-directory")
    assert "in use" in get_error_output(*move, original_directory)
    cluster.kill_nodes(NODE_NAME)
    shutil.copytree(original_directory, copy_directory)
    assert "cirruskv move-node" in get_error_output(*copy)

    cluster.start()
    run_cirruskv(*move, copy_directory)
    assert f"still runs at {old_address}" in get_error_output(*copy)

    def is_copy_a_replica():
        status = cluster.get_status()
        addresses = [node["address"] for node in status["nodes"] if node["alive"]]
        is_coordinator = new_address in cluster.cluster_file.read_text()
        return status["fully_replicated"] and new_address in addresses and is_coordinator

    cluster.kill_nodes(NODE_NAME)
    with subprocess.Popen(make_command(*copy)) as server:
        try:
            wait_until(is_copy_a_replica, "full replication with the moved node")
            assert "is a stale copy" in get_error_output(*original)
            assert cluster.run("shell", "--execute", "get key").stdout == "value\n"
        finally:
            server.kill()


def test_all_coordinators_move_at_once(small_cluster):
    cluster = small_cluster
    cluster.run("shell", "--execute", "set key value")
    cluster.stop()
    addresses = [f"127.0.0.1:{cluster.base_port + offset}" for offset in (10, 11, 12)]
    servers = []
    try:
        for name, address in zip(cluster.get_node_names(), addresses, strict=True):
            directory = cluster.directory / name
            run_cirruskv("move-node", "--public-address", address, "--data-directory", directory)
            arguments = make_server_arguments(cluster, directory, address, zone=name)
            servers.append(subprocess.Popen(make_command(*arguments)))
        force = ("force-coordinators", "--accept-data-loss", *addresses)
        wait_until(lambda: cluster.run(*force, check=False).returncode == 0, "the forced change")
        cluster.wait_until_healthy()
        assert cluster.run("shell", "--execute", "get key").stdout == "value\n"
    finally:
        for server in servers:
            server.kill()
            server.wait()


def test_move_needs_a_data_directory(tmp_path):
    move = ("move-node", "--public-address", "127.0.0.1:1", "--data-directory")
    assert "not the data directory" in get_error_output(*move, tmp_path)
    assert "does not exist" in get_error_output(*move, tmp_path / "absent")
    assert not list(tmp_path.iterdir())
