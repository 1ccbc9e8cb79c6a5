"""The content of the archives in tests/fixtures, and the program that writes one.

Usage: python3 tests/cluster/data_directory_fixture.py tests/fixtures/disk-format-N.tar.xz

Released archives are never rewritten, so the statements of an existing function must not change.
"""

import hashlib
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import LocalCluster, wait_until

REPLICA_COUNT = 3
TENANT_NAMES = ("default", "shop", "archive")
EMPTY_TENANT_NAME = "empty"
DELETED_TENANT_NAME = "deleted"
QUOTA_TENANT_NAME = "shop"
COMMITS_PER_SECOND_QUOTA = 5000

# Each value starts with one of these prefixes, which shows the files that hold it.
ENGINE_PREFIX = "in-engine"
LOG_PREFIX = "in-log"


def make_rows(prefix, tenant_name, numbers):
    def make_value(number):
        digest = hashlib.sha256(f"{prefix}/{tenant_name}/{number}".encode()).hexdigest()
        return f"{prefix}-{digest[:8] * (1 + number % 20)}"

    return {f"key/{number:04}": make_value(number) for number in numbers}


def make_set_statements(rows):
    return [f"set {key} {value}" for key, value in rows.items()]


def make_engine_statements(tenant_name):
    rows = make_rows(ENGINE_PREFIX, tenant_name, range(300))
    return [*make_set_statements(rows), "add counter 1", r'set \x00\xfe ""']


def make_log_statements(tenant_name):
    """Overwrites, clears and adds to rows of the engine, and inserts new rows."""
    rows = make_rows(LOG_PREFIX, tenant_name, range(250, 350))
    clears = ["clear key/0000", "clearrange key/0100 key/0200"]
    return [*make_set_statements(rows), *clears, "add counter 2"]


def make_expected_lines(tenant_name):
    """Returns the output of the shell's `getrange` after both lists of statements."""
    rows = make_rows(ENGINE_PREFIX, tenant_name, [*range(1, 100), *range(200, 250)])
    rows |= make_rows(LOG_PREFIX, tenant_name, range(250, 350))
    counter_line = r"counter \x03" + r"\x00" * 7
    return [r'\x00\xfe ""', counter_line, *(f"{key} {value}" for key, value in rows.items())]


def commit_in_each_tenant(cluster, make_statements):
    for tenant_name in TENANT_NAMES:
        script = "\n".join(["begin", *make_statements(tenant_name), "commit"])
        cluster.run("shell", "--tenant", tenant_name, input=script)


def count_nodes_with_value(directory, pattern, prefix):
    """Counts the data directories in which a file that matches `pattern` contains `prefix`."""

    def has_value(path):
        try:
            return prefix.encode() in path.read_bytes()
        except FileNotFoundError:
            return False

    return sum(any(map(has_value, node.glob(pattern))) for node in directory.glob("combined-?"))


def count_engines_with_value(directory, prefix):
    patterns = ("storage/engine-*/*.sst", "storage/engine-*/*.table")
    return sum(count_nodes_with_value(directory, pattern, prefix) for pattern in patterns)


def count_logs_with_value(directory, prefix):
    return count_nodes_with_value(directory, "logs/*/segment-*", prefix)


def check_value_locations(directory):
    """Asserts that each node has one set of values only in its engine, and one only in a log."""
    assert count_engines_with_value(directory, ENGINE_PREFIX) == REPLICA_COUNT
    assert count_logs_with_value(directory, ENGINE_PREFIX) == 0
    assert count_engines_with_value(directory, LOG_PREFIX) == 0
    assert count_logs_with_value(directory, LOG_PREFIX) == REPLICA_COUNT


def write_data_directories(cluster):
    cluster.start("--combined-nodes", REPLICA_COUNT)
    cluster.run("tenant", "create", *TENANT_NAMES[1:], EMPTY_TENANT_NAME, DELETED_TENANT_NAME)
    cluster.run("tenant", "delete", DELETED_TENANT_NAME)
    cluster.run(
        "tenant", "quota", QUOTA_TENANT_NAME, "--commits-per-second", COMMITS_PER_SECOND_QUOTA
    )
    commit_in_each_tenant(cluster, make_engine_statements)

    # After a restart, the first generation's logs are deleted once the engines have their data.
    cluster.stop()
    cluster.start()
    wait_until(
        lambda: count_logs_with_value(cluster.directory, ENGINE_PREFIX) == 0,
        "the retirement of the first generation",
    )
    commit_in_each_tenant(cluster, make_log_statements)
    cluster.kill_nodes(*cluster.get_node_names())
    check_value_locations(cluster.directory)


def remove_owner(entry):
    entry.uid = entry.gid = entry.mtime = 0
    entry.uname = entry.gname = ""
    return entry


def write_archive(archive_path, write_directories, *extra_names):
    with tempfile.TemporaryDirectory() as temporary_directory:
        cluster = LocalCluster(Path(temporary_directory) / "cluster")
        try:
            write_directories(cluster)
        finally:
            cluster.stop()
        with tarfile.open(archive_path, "x:xz") as archive:
            for name in (cluster.cluster_file.name, *cluster.get_node_names(), *extra_names):
                archive.add(cluster.directory / name, name, filter=remove_owner)


if __name__ == "__main__":
    write_archive(sys.argv[1], write_data_directories)
