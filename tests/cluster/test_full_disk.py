"""Fills a small file system that all nodes of a cluster share."""

import subprocess

import pytest
from harness import LocalCluster, is_process_running, wait_until

DISK_SIZE = "3G"
NODE_COUNTS = ("--stateless-nodes", 1, "--log-nodes", 3)
MEMORY = ("--", "--memory", "256MiB")
# 2 GB on each of three replicas, written as fast as the cluster accepts them.
LOAD = ("bench", "--workload", "large-values", "--keys", 25_000, "--load-only")
# Up to about 10 s after the last write, enough space can return to admit growth again. The load
# must outlast that, and use the space.
REFUSAL_SECONDS = 20
RECOVERY_TIMEOUT_SECONDS = 180


@pytest.fixture
def full_cluster(tmp_path):
    """A cluster that has refused growth for several seconds."""
    directory = tmp_path / "disk"
    directory.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", directory]
    if subprocess.run(mount, capture_output=True).returncode != 0:
        pytest.skip("this user may not mount a tmpfs")
    cluster = LocalCluster(directory)
    try:
        cluster.start(*NODE_COUNTS, "--storage-nodes", 3, *MEMORY)
        cluster.run("shell", "--execute", "set kept value; set cleared value")
        assert cluster.run(*LOAD, "--stall-timeout", REFUSAL_SECONDS, check=False).returncode != 0
        yield cluster
        for name in cluster.get_node_names():
            assert is_process_running(cluster.get_process_id(name)), cluster.read_events(name)[-1]
        cluster.run("verify")
    finally:
        cluster.stop()
        subprocess.run(["umount", "--lazy", directory], check=True)


def find_filling_tenant(cluster):
    return next(name for name in cluster.run("tenant", "list").stdout.split() if "large" in name)


def try_growth(cluster):
    tenant = find_filling_tenant(cluster)
    return cluster.run("shell", "--tenant", tenant, "--execute", "set new value", check=False)


def wait_until_growth_is_accepted(cluster):
    wait_until(lambda: try_growth(cluster).returncode == 0, "growth", RECOVERY_TIMEOUT_SECONDS)


def test_full_disk_refuses_only_growth_and_a_clear_ends_it(full_cluster):
    assert "almost full" in try_growth(full_cluster).stderr
    assert "low on space" in full_cluster.run("status", check=False).stdout

    full_cluster.kill_nodes("log-0", "storage-0", "stateless-0")
    full_cluster.start(*MEMORY)
    assert "value" in full_cluster.run("shell", "--execute", "get kept").stdout
    full_cluster.run("shell", "--execute", "clear cleared")
    full_cluster.run("shell", "--execute", "set neighbor value")
    assert "almost full" in try_growth(full_cluster).stderr

    tenant = find_filling_tenant(full_cluster)
    full_cluster.run("shell", "--tenant", tenant, "--execute", r'clearrange "" \xff')
    wait_until_growth_is_accepted(full_cluster)


def test_added_machines_end_a_full_disk(full_cluster, tmp_path):
    assert "almost full" in try_growth(full_cluster).stderr
    for name in ("storage-3", "storage-4", "storage-5"):
        (tmp_path / name).mkdir()
        (full_cluster.directory / name).symlink_to(tmp_path / name)
    full_cluster.start(*NODE_COUNTS, "--storage-nodes", 6, *MEMORY)
    wait_until_growth_is_accepted(full_cluster)
