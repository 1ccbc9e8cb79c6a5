"""Writes an archive of a cluster that was killed under load, during a shard move.

Usage: python3 tests/cluster/loaded_directory_fixture.py tests/fixtures/disk-format-N-loaded.tar.xz

Transaction I of each tenant sets `key/I` and increments `counter`. The archive lists the count of
acknowledged transactions. Released archives are never rewritten, so the statements must not change.
"""

import itertools
import json
import sys
from concurrent.futures import ThreadPoolExecutor

from data_directory_fixture import write_archive
from harness import wait_until

NODE_COUNT = 6
TENANT_NAMES = tuple(f"tenant-{index}" for index in range(8))
ACKNOWLEDGED_COUNTS_NAME = "acknowledged.json"
TRANSACTIONS_PER_SCRIPT = 10


def make_row(tenant_name, index):
    return f"key/{index:06} {tenant_name}/{index}"


def commit_until_failure(cluster, tenant_name, acknowledged_counts):
    for first_index in itertools.count(0, TRANSACTIONS_PER_SCRIPT):
        acknowledged_counts[tenant_name] = first_index
        script = "".join(
            f"begin\nset {make_row(tenant_name, index)}\nadd counter 1\ncommit\n"
            for index in range(first_index, first_index + TRANSACTIONS_PER_SCRIPT)
        )
        cluster.run("shell", "--tenant", tenant_name, input=script, timeout_seconds=10)


def count_events(cluster, event_name):
    records = itertools.chain(*map(cluster.read_events, cluster.get_node_names()))
    return sum(record["event"] == event_name for record in records)


def write_data_directories(cluster):
    cluster.start("--combined-nodes", NODE_COUNT, "--log-groups", 2, "--commit-proxies", 2)
    member = next(node for node in cluster.get_status()["nodes"] if "storage" in node["roles"])
    cluster.run("configure", "--spare-storage-nodes", 0)
    cluster.run("tenant", "create", *TENANT_NAMES)
    counts = dict.fromkeys(TENANT_NAMES, 0)
    with ThreadPoolExecutor(len(TENANT_NAMES)) as executor:
        for tenant_name in TENANT_NAMES:
            executor.submit(commit_until_failure, cluster, tenant_name, counts)
        wait_until(lambda: min(counts.values()) >= 200, "200 commits in each tenant")
        # Without a spare, the drained node's team gives its shards to the other team.
        with cluster.spawn("drain", member["address"]) as drain:
            try:
                wait_until(lambda: count_events(cluster, "shard_move_started"), "a shard move")
                old_count = sum(counts.values())
                wait_until(lambda: sum(counts.values()) > old_count + 100, "commits in the move")
            finally:
                cluster.kill_nodes(*cluster.get_node_names())
                drain.kill()
    started_count = count_events(cluster, "shard_move_started")
    assert count_events(cluster, "shard_move_completed") < started_count
    (cluster.directory / ACKNOWLEDGED_COUNTS_NAME).write_text(json.dumps(counts))


if __name__ == "__main__":
    write_archive(sys.argv[1], write_data_directories, ACKNOWLEDGED_COUNTS_NAME)
