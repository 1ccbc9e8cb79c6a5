"""Tests a node that joined after the snapshots and returns after the restored cluster served."""

import shutil
import subprocess
import time

import pytest
from harness import make_command, run_cirruskv, wait_until

RECOVERY_COUNT = 20


class LateNode:
    def __init__(self, cluster, role):
        self.address = f"127.0.0.1:{cluster.base_port + cluster.PORT_COUNT - 1}"
        directory = cluster.directory / "late"
        directory.mkdir()
        self.command = make_command(
            *("server", "--cluster-file", shutil.copy(cluster.cluster_file, directory)),
            *("--listen", self.address, "--zone", "late", "--roles", role),
            *("--data-directory", directory / "data"),
        )

    def __enter__(self):
        self.process = subprocess.Popen(self.command, stderr=subprocess.DEVNULL)

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()


def has_problem(cluster, text):
    return any(text in problem for problem in cluster.get_status()["problems"])


def restore_and_commit(cluster, role, restore_id):
    """Returns the stopped LateNode, which has seen RECOVERY_COUNT later generations."""
    names = cluster.get_node_names()
    cluster.wait_until_healthy()
    cluster.kill_nodes(*names)
    for name in names:
        shutil.copytree(cluster.directory / name, cluster.directory / "snapshots" / name)
    cluster.start()
    late_node = LateNode(cluster, role)
    with late_node:
        wait_until(lambda: len(cluster.get_status()["nodes"]) > len(names), "the late node")
        for index in range(RECOVERY_COUNT):
            generation = cluster.wait_until_healthy()["generation"]
            cluster.run("configure", "--resolvers", 2 - index % 2)
            wait_until(
                lambda previous=generation: cluster.get_status()["generation"] > previous,
                "a recovery",
            )
        cluster.kill_nodes(*names)
    for name in names:
        directory = cluster.directory / name
        shutil.rmtree(directory)
        (cluster.directory / "snapshots" / name).rename(directory)
        if restore_id:
            run_cirruskv("mark-restored", "--id", restore_id, "--data-directory", directory)
    if restore_id:
        assert "Affected tenants" not in cluster.start_after_restore()
    else:
        cluster.start()
    cluster.run("shell", "--execute", "set key after-the-restore")
    return late_node


def check_restart_beside_fenced_node(cluster):
    wait_until(lambda: has_problem(cluster, "is fenced"), "the fence of the late node")
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.start()
    assert "after-the-restore" in cluster.run("shell", "--execute", "get key").stdout


# Beside four nodes, the late one becomes a coordinator.
LAYOUTS = pytest.mark.parametrize(("node_count", "role"), [(4, "stateless"), (5, "storage")])


@LAYOUTS
def test_marked_restore_fences_the_late_node(make_cluster, node_count, role):
    cluster = make_cluster("--combined-nodes", node_count)
    with restore_and_commit(cluster, role, restore_id="1"):
        check_restart_beside_fenced_node(cluster)


@LAYOUTS
def test_unmarked_restore_waits_for_an_operator(make_cluster, node_count, role):
    cluster = make_cluster("--combined-nodes", node_count)
    late_node = restore_and_commit(cluster, role, restore_id=None)
    coordinators = cluster.get_status()["coordinators"]
    with late_node:
        wait_until(lambda: has_problem(cluster, "history to abandon"), "the record of the fork")
    time.sleep(5)
    assert not cluster.get_status()["available"]
    assert has_problem(cluster, late_node.address)

    cluster.run("force-coordinators", "--accept-data-loss", *coordinators)
    cluster.wait_until_healthy()
    with late_node:
        check_restart_beside_fenced_node(cluster)
