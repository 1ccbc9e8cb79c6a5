"""Another program takes every free byte of the file system that holds all data directories."""

import errno
import itertools
import signal
import subprocess

import pytest
from harness import LocalCluster, is_process_running, wait_until

NODE_NAMES = ("stateless-0", "log-0", "log-1", "log-2", "storage-0", "storage-1", "storage-2")
NODE_COUNTS = ("--stateless-nodes", 1, "--log-nodes", 3, "--storage-nodes", 3)
MEMORY = ("--", "--memory", "256MiB")
TIMEOUT_SECONDS = 180


@pytest.fixture
def disk(tmp_path):
    directory = tmp_path / "disk"
    directory.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "size=1G", "tmpfs", directory]
    if subprocess.run(mount, capture_output=True).returncode != 0:
        pytest.skip("this user may not mount a tmpfs")
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.fixture
def cluster(tmp_path, disk):
    """The launcher's own files and the nodes' event logs are on another disk."""
    cluster = LocalCluster(tmp_path / "cluster")
    cluster.directory.mkdir()
    for name in NODE_NAMES:
        (disk / name).mkdir()
        (cluster.directory / name).symlink_to(disk / name)
    try:
        cluster.start(*NODE_COUNTS, *MEMORY)
        cluster.run("shell", "--execute", "set kept value; set cleared value")
        wait_until(lambda: all(get_ballast_bytes(disk, name) for name in NODE_NAMES), "ballast")
        yield cluster
    finally:
        cluster.stop()


def get_ballast_bytes(disk, name):
    path = disk / name / "ballast"
    return path.stat().st_size if path.exists() else 0


def fill_disk(disk):
    with open(disk / "filler", "ab", buffering=0) as file, pytest.raises(OSError) as failure:
        for block in itertools.repeat(bytes(1 << 20)):
            file.write(block)
    assert failure.value.errno == errno.ENOSPC


def has_event(cluster, event_name):
    events = itertools.chain.from_iterable(map(cluster.read_events, NODE_NAMES))
    return any(event["event"] == event_name for event in events)


def try_growth(cluster):
    return cluster.run("shell", "--execute", "set new value", check=False)


def check_cluster_resumes(cluster, disk):
    (disk / "filler").unlink()
    wait_until(lambda: try_growth(cluster).returncode == 0, "growth", TIMEOUT_SECONDS)
    assert "value" in cluster.run("shell", "--execute", "get kept").stdout
    cluster.wait_until_healthy(TIMEOUT_SECONDS)
    cluster.run("verify")
    for name in NODE_NAMES:
        assert is_process_running(cluster.get_process_id(name)), cluster.read_events(name)[-1]


def test_reads_clears_recovery_and_status_work_without_free_bytes(cluster, disk):
    fill_disk(disk)
    wait_until(lambda: "almost full" in try_growth(cluster).stderr, "the refusal of growth")
    cluster.kill_nodes(*NODE_NAMES)
    fill_disk(disk)
    cluster.start(*MEMORY)

    assert has_event(cluster, "ballast_released")
    assert "value" in cluster.run("shell", "--execute", "get kept").stdout
    cluster.run("shell", "--execute", "clear cleared")
    assert "value" not in cluster.run("shell", "--execute", "get cleared").stdout
    wait_until(lambda: "low on space" in cluster.run("status", check=False).stdout, "the status")
    check_cluster_resumes(cluster, disk)


def test_nodes_wait_while_a_program_takes_each_freed_byte(cluster, disk):
    def is_a_write_waiting():
        fill_disk(disk)
        return has_event(cluster, "write_awaits_space")

    fill_disk(disk)
    for name in NODE_NAMES:
        (disk / name / "ballast").write_bytes(b"")
        fill_disk(disk)
    # A recovery writes new files, even if the logs have preallocated segments.
    cluster.signal_node("stateless-0", signal.SIGSTOP)
    try:
        wait_until(lambda: has_event(cluster, "controller_missing"), "the end of the term")
    finally:
        cluster.signal_node("stateless-0", signal.SIGCONT)
    wait_until(is_a_write_waiting, "a write that finds no space", TIMEOUT_SECONDS)
    check_cluster_resumes(cluster, disk)
