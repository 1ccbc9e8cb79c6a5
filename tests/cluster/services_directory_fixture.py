"""Writes an archive with deadlines, a feed, a running backup, an export and a half-converted copy.

Usage: python3 tests/cluster/services_directory_fixture.py tests/fixtures/release-V-services.tar.xz

Released archives are never rewritten, so the statements must not change.
"""

import contextlib
import re
import sys
import tarfile
import tempfile

from data_directory_fixture import remove_owner
from fixed_address_cluster import FixedAddressCluster
from harness import wait_until

# The cluster stores the URL, so every process must run in the directory of the archive.
BACKUP_URL = "file:///proc/self/cwd/backup"
EXPORT_URL = "file:///proc/self/cwd/export"
FEED_VERSION_NAME = "feed-version"
MEMORY_ARGUMENTS = ("--memory", "256MiB")

TIME_TO_LIVE_MS = 90 * 365 * 86_400_000
MARKER_VALUE = r"\xf7<\xa9Q\xde\x08\x96\xe4+\xc5}\xb0-begins-with-the-deadline-marker"
# The first phase ends in the engines, and the second one in the logs.
PHASE_NAMES = ("engine", "log")
BULK_ROW_COUNT = 4000


def make_session_statements(phase_name):
    return [
        f"set {phase_name}/expiring value {TIME_TO_LIVE_MS}",
        f"set {phase_name}/expiring-marker {MARKER_VALUE} {TIME_TO_LIVE_MS}",
        f"set {phase_name}/marker {MARKER_VALUE}",
        f"set {phase_name}/plain value",
    ]


def make_session_rows():
    statements = [line for name in PHASE_NAMES for line in make_session_statements(name)]
    return [" ".join(statement.split()[1:3]) for statement in statements]


def make_bulk_rows():
    return [f"key/{index:04} {f'{index:04}-' * 2000}" for index in range(BULK_ROW_COUNT)]


def commit_statements(cluster, tenant_name, statements):
    script = "\n".join(["begin", *statements, "commit"])
    cluster.run("shell", "--tenant", tenant_name, input=script)


def count_tables(cluster, suffix):
    return len(list(cluster.directory.glob(f"*/storage/engine-*/*.{suffix}")))


def write_data_directories(cluster):
    addresses = [cluster.get_address(name) for name in cluster.get_node_names()[:5]]
    cluster.cluster_file.write_text(f"services:0123456789abcdef@{','.join(addresses)}\n")
    cluster.server_arguments = (*MEMORY_ARGUMENTS, "--storage-engine", "rocksdb")
    cluster.start_nodes()
    cluster.run("create")
    cluster.wait_until_healthy()
    cluster.run("tenant", "create", "sessions", "bulk")
    feed = cluster.run("feed", "create", "sessions", "all", "--prefix", "", "--retention", "3650d")
    (cluster.directory / FEED_VERSION_NAME).write_text(re.findall(r"\d+", feed.stdout)[-1])
    commit_statements(cluster, "sessions", make_session_statements("engine"))
    rows = make_bulk_rows()
    for index in range(0, len(rows), 100):
        commit_statements(cluster, "bulk", [f"set {row}" for row in rows[index : index + 100]])
    cluster.run("backup", "start", BACKUP_URL, "--retention", "3650d")
    cluster.stop()
    cluster.start_nodes()
    wait_until(
        lambda: sum(path.stat().st_size for path in cluster.directory.glob("*/logs/*/*")) < 2e7,
        "the retirement of the first generation",
    )

    cluster.stop()
    cluster.server_arguments = MEMORY_ARGUMENTS
    cluster.start_nodes()
    commit_statements(cluster, "sessions", make_session_statements("log"))
    cluster.run("tenant", "export", "sessions", EXPORT_URL)
    wait_until(lambda: count_tables(cluster, "table") >= 3, "the first steps of a conversion")
    cluster.stop()
    assert len(list(cluster.directory.glob("*/storage/engine-*/CURRENT"))) == 3


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        with contextlib.chdir(directory), FixedAddressCluster(directory) as cluster:
            write_data_directories(cluster)
        names = (cluster.cluster_file.name, FEED_VERSION_NAME, "backup", "export")
        with tarfile.open(sys.argv[1], "x:xz") as archive:
            for name in (*names, *cluster.get_node_names()):
                archive.add(cluster.directory / name, name, filter=remove_owner)
