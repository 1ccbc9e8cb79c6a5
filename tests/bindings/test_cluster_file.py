"""The library rewrites its cluster file when the coordinators differ from it."""

import fdb
from harness import wait_until


def test_relative_path_survives_a_change_of_directory(shared_cluster, tmp_path, monkeypatch):
    # The file names only the first two coordinators.
    stale_content = ",".join(shared_cluster.cluster_file.read_text().split(",")[:2])
    opened_file = tmp_path / "relative.cluster"
    other_file = tmp_path / "other" / opened_file.name
    other_file.parent.mkdir()
    for path in (opened_file, other_file):
        path.write_text(stale_content)

    monkeypatch.chdir(tmp_path)
    database = fdb.open(opened_file.name)
    monkeypatch.chdir(other_file.parent)
    database.get(b"key")
    wait_until(lambda: opened_file.read_text() != stale_content, "a rewritten cluster file")
    assert other_file.read_text() == stale_content
