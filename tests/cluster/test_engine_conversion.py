"""Converts the RocksDB copies of real clusters to the native engine."""

import signal

import pytest
from harness import UNTIL_INTERRUPTED, finish_bench, wait_for_measured_commits, wait_until


def list_conversions(cluster):
    storages = (node.get("storage") for node in cluster.get_status()["nodes"] if node["alive"])
    return [storage["engine_conversion"] for storage in storages if storage]


def list_engine_files(cluster, pattern):
    return list(cluster.directory.glob(f"*/storage/engine-*/{pattern}"))


@pytest.mark.parametrize("replica_count", [1, 3])
def test_copies_convert_under_load_and_kills(make_cluster, monkeypatch, replica_count):
    monkeypatch.setenv("CIRRUSKV_STORAGE_ENGINE", "rocksdb")
    cluster = make_cluster(
        *("--replicas", replica_count, "--stateless-nodes", replica_count),
        *("--log-nodes", replica_count, "--storage-nodes", replica_count),
        *("--", "--memory", "256MiB"),
    )
    cluster.wait_until_healthy()
    names = cluster.find_nodes("storage")
    bench = cluster.spawn("bench", *UNTIL_INTERRUPTED, "--keys", 100_000, "--rate", 200)
    try:
        wait_for_measured_commits(bench)
        assert list_conversions(cluster) == [None] * replica_count
        assert not list_engine_files(cluster, "*.table")

        monkeypatch.setenv("CIRRUSKV_STORAGE_ENGINE", "native")
        cluster.kill_nodes(*names)
        cluster.start()
        wait_until(lambda: list_engine_files(cluster, "*.table"), "the first converted rows")
        cluster.kill_nodes(*names)
        cluster.start()
        wait_until(lambda: not list_engine_files(cluster, "*.sst"), "the end of the conversion")
        finish_bench(bench)
    finally:
        bench.kill()
    wait_until(lambda: list_conversions(cluster) == [None] * replica_count, "the final reports")
    assert "All replicas agree" in cluster.run("verify").stdout
    for name in names:
        events = [record["event"] for record in cluster.read_events(name)]
        assert "storage_damaged" not in events and "storage_checkpoint_received" not in events


def test_status_shows_the_conversions_that_wait_for_a_teammate(make_cluster, monkeypatch):
    monkeypatch.setenv("CIRRUSKV_STORAGE_ENGINE", "rocksdb")
    cluster = make_cluster("--stateless-nodes", 3, "--log-nodes", 3, "--storage-nodes", 3)
    cluster.wait_until_healthy()
    paused_name, *names = cluster.find_nodes("storage")
    cluster.signal_node(paused_name, signal.SIGSTOP)
    try:
        cluster.kill_nodes(*names)
        monkeypatch.setenv("CIRRUSKV_STORAGE_ENGINE", "native")
        cluster.start()
        wait_until(
            lambda: "on 2 nodes left in RocksDB; 0 converting, 2 waiting"
            in cluster.run("status", check=False).stdout,
            "two waiting conversions",
        )
        assert [each["running"] for each in list_conversions(cluster) if each] == [False, False]
        assert not list_engine_files(cluster, "*.table")
    finally:
        cluster.signal_node(paused_name, signal.SIGCONT)
    wait_until(lambda: len(list_engine_files(cluster, "CURRENT")) == 1, "two converted copies")
    # A node's report follows its files by one heartbeat.
    wait_until(
        lambda: "Conversion" not in cluster.run("status", check=False).stdout,
        "the end of the conversions in the status",
    )
