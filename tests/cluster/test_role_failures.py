"""Fails each role in turn under a saturating, checked tenant-mix."""

import os
import shutil
import signal
import time
from contextlib import contextmanager

import pytest
from harness import UNTIL_INTERRUPTED, LocalCluster, finish_bench, wait_for_measured_commits

ROLES = (
    *("coordinator", "controller", "sequencer", "read_version_proxy", "commit_proxy"),
    *("resolver", "log", "storage", "distributor", "rate_limiter"),
)
MAX_OUTAGE_SECONDS = 5

# The default is a tenth of the main job's data, so that the tests also run on two cores.
WORKLOAD = os.environ.get("CIRRUSKV_TEST_WORKLOAD", "--keys 200000").split()


@pytest.fixture(scope="module")
def loaded_cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("role-failures"))
    try:
        cluster.start()
        cluster.run("bench", "--load-only", *WORKLOAD, timeout_seconds=600)
        yield cluster
    finally:
        cluster.stop()
        for name in cluster.get_node_names():
            shutil.rmtree(cluster.directory / name, ignore_errors=True)


@pytest.fixture
def cluster(loaded_cluster):
    loaded_cluster.start()
    loaded_cluster.wait_until_healthy(timeout_seconds=180)
    return loaded_cluster


@contextmanager
def run_workload(cluster, min_seconds=0):
    """Enters under full load. On exit, fills the yielded dictionary with the audited report.

    The load lasts `min_seconds`, and outlasts the block by more than the longest allowed outage.
    """
    report = {}
    bench = cluster.spawn("bench", *UNTIL_INTERRUPTED, *WORKLOAD)
    try:
        wait_for_measured_commits(bench)
        min_end_time = time.monotonic() + min_seconds
        yield report
        time.sleep(max(min_end_time - time.monotonic(), MAX_OUTAGE_SECONDS + 2))
        report.update(finish_bench(bench))
    finally:
        bench.kill()
    print(
        f"longest commit gap {report['longest_commit_gap_ms']:.0f} ms, "
        f"slowest transaction {report['max_latency_ms']:.0f} ms, "
        f"{report['commits_per_second']:.0f} commits/s, load average {report['load_average']:.0f}"
    )


@pytest.mark.parametrize("role", ROLES)
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "stop"])
def test_commits_resume_without_the_role(cluster, role, signal_number):
    """The node stays down until the end, so the cluster cannot just wait for it."""
    target = cluster.find_nodes(role)[0]
    try:
        with run_workload(cluster) as report:
            cluster.signal_node(target, signal_number)
            signal_time = time.time()
        assert report["start_unix_time"] + report["duration_seconds"] > (
            signal_time + MAX_OUTAGE_SECONDS
        ), "the load ended too early to reveal a long outage"
        assert report["longest_commit_gap_ms"] < 1000 * MAX_OUTAGE_SECONDS
        assert report["max_latency_ms"] < 1000 * MAX_OUTAGE_SECONDS
    finally:
        if signal_number == signal.SIGSTOP:
            cluster.signal_node(target, signal.SIGCONT)


def test_acknowledged_data_survives_a_kill_of_every_process(cluster):
    with run_workload(cluster, 20):
        cluster.kill_nodes(*cluster.get_node_names())
        cluster.start()
    cluster.wait_until_healthy(timeout_seconds=180)
    assert "All replicas agree" in cluster.run("verify").stdout


def test_rolling_restart_shows_no_error_to_the_retry_loop(cluster):
    with run_workload(cluster, 60) as report:
        for name in cluster.get_node_names():
            cluster.kill_nodes(name, signal_number=signal.SIGTERM)
            assert cluster.read_events(name)[-1]["event"] == "node_stopped"
            cluster.start()
    assert report["unknown_outcomes"] == 0
    assert report["longest_commit_gap_ms"] < 1000 * MAX_OUTAGE_SECONDS


@pytest.mark.parametrize("role", ["sequencer", "log", "read_version_proxy"])
def test_sigterm_moves_the_role_before_the_exit(cluster, role):
    target = cluster.find_nodes(role)[0]
    cluster.kill_nodes(target, signal_number=signal.SIGTERM)
    newest_first = [event["event"] for event in reversed(cluster.read_events(target))]
    assert "roles_handed_over" in newest_first[: newest_first.index("node_stopping")]
