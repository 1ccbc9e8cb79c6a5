"""Writes an archive of disk format 2 whose values begin with the deadline marker of format 3.

Usage: python3 tests/cluster/marker_directory_fixture.py tests/fixtures/release-0.3.0-marker.tar.xz

Released archives are never rewritten, so the statements must not change.
"""

import sys

from data_directory_fixture import (
    ENGINE_PREFIX,
    LOG_PREFIX,
    REPLICA_COUNT,
    check_value_locations,
    count_logs_with_value,
    write_archive,
)
from harness import wait_until

MARKER = r"\xf7<\xa9Q\xde\x08\x96\xe4+\xc5}\xb0"
# In format 3, these are a header without a deadline, and one whose deadline has passed.
HEADERS = (MARKER + r"\x00" * 8, MARKER + r"\x00" * 7 + r"\x01")


def make_rows(prefix):
    return [f"{prefix}/{index} {header}{prefix}" for index, header in enumerate(HEADERS)]


EXPECTED_LINES = make_rows(ENGINE_PREFIX) + make_rows(LOG_PREFIX)


def commit_rows(cluster, prefix):
    cluster.run("shell", input="\n".join(f"set {row}" for row in make_rows(prefix)))


def write_data_directories(cluster):
    cluster.start("--combined-nodes", REPLICA_COUNT)
    commit_rows(cluster, ENGINE_PREFIX)
    cluster.stop()
    cluster.start()
    wait_until(
        lambda: count_logs_with_value(cluster.directory, ENGINE_PREFIX) == 0,
        "the retirement of the first generation",
    )
    commit_rows(cluster, LOG_PREFIX)
    cluster.kill_nodes(*cluster.get_node_names())
    check_value_locations(cluster.directory)


if __name__ == "__main__":
    write_archive(sys.argv[1], write_data_directories)
