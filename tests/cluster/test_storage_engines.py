"""Selects the storage engine of real clusters."""

import contextlib
import shutil

from harness import (
    UNTIL_INTERRUPTED,
    finish_bench,
    get_error_output,
    wait_for_measured_commits,
    wait_until,
)

LAYOUT = ("--stateless-nodes", 3, "--log-nodes", 3, "--storage-nodes", 3)
MANIFEST_PATTERNS = {"native": "manifest-[ab]", "rocksdb": "CURRENT"}


def find_engines(cluster, name):
    """Returns the engines that have written the copies in the node's data directory."""
    return {
        engine
        for engine, pattern in MANIFEST_PATTERNS.items()
        if any((cluster.directory / name).glob(f"storage/engine-*/{pattern}"))
    }


def get_size(path):
    with contextlib.suppress(FileNotFoundError):
        return path.stat().st_size
    return 0


def rebuild_node(cluster, name):
    cluster.kill_nodes(name)
    shutil.rmtree(cluster.directory / name)
    cluster.start()
    wait_until(lambda: find_engines(cluster, name), f"a new copy on {name}")
    cluster.wait_until_healthy()


def test_native_copies_survive_kills_and_a_rebuild_under_load(make_cluster):
    cluster = make_cluster(*LAYOUT, "--", "--memory", "256MiB")
    cluster.wait_until_healthy()
    names = cluster.find_nodes("storage")
    bench = cluster.spawn("bench", *UNTIL_INTERRUPTED, "--keys", 100_000)
    try:
        wait_for_measured_commits(bench)
        wait_until(
            lambda: sum(map(get_size, cluster.directory.rglob("*.table"))) > 3_000_000,
            "tables with the loaded rows",
        )
        cluster.kill_nodes(*names)
        cluster.start()
        cluster.wait_until_healthy()
        rebuild_node(cluster, names[0])
        finish_bench(bench)
    finally:
        bench.kill()
    assert [find_engines(cluster, name) for name in names] == [{"native"}] * 3
    assert "All replicas agree" in cluster.run("verify").stdout


def test_copies_keep_their_engine_when_the_environment_selects_another(make_cluster, monkeypatch):
    monkeypatch.setenv("CIRRUSKV_STORAGE_ENGINE", "native")
    cluster = make_cluster(*LAYOUT)
    cluster.wait_until_healthy()
    names = cluster.find_nodes("storage")
    cluster.run("shell", "--tenant", "default", "--execute", "set key before-the-switch")
    cluster.stop()

    monkeypatch.setenv("CIRRUSKV_STORAGE_ENGINE", "rocksdb")
    cluster.start()
    cluster.wait_until_healthy()
    assert [find_engines(cluster, name) for name in names] == [{"native"}] * 3
    rebuild_node(cluster, names[0])
    output = cluster.run("shell", "--tenant", "default", "--execute", "get key").stdout
    assert "before-the-switch" in output
    assert "All replicas agree" in cluster.run("verify").stdout


def test_unknown_engine_in_the_environment_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("CIRRUSKV_STORAGE_ENGINE", "btree")
    assert "btree" in get_error_output(
        "server", "--listen", "127.0.0.1:1", "--data-directory", tmp_path / "data"
    )
    assert not (tmp_path / "data").exists()
