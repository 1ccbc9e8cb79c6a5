"""Connections stay dead long after a partition has ended, and prolong the next recovery.

Trigger: one of three availability zones loses all packets for 27 s, and then another for 14 s.
Once the network works again, one log node at a time is killed and restarted. One partition
suffices, but leaves fewer dead connections. CONTROL=1 has the same faults, but sets
net.ipv4.tcp_retries2=3, so that the kernel closes the connections that the nodes leave open.
"""

import time

from harness import Cluster, Outcome, run_scenario, wait_until
from support_limits_network import CommitProbe, NodeSpecification, RoutedCluster
from support_operator import IS_CONTROL

ROLES = ["stateless"] * 11 + ["log"] * 6 + ["storage"]
PARTITION_SECONDS = (27, 14)  # Each ends just after a retransmission.
PAUSE_SECONDS = 2
KILL_COUNT = 2
MAX_GAP_SECONDS = 2
MAX_FALSE_VERDICT_COUNT = 2


def list_role_indexes(cluster: Cluster, role: str) -> list[int]:
    nodes = cluster.get_status().get("nodes", [])
    addresses = [node["address"] for node in nodes if node["alive"] and role in node["roles"]]
    return sorted(int(address.split(".")[2]) for address in addresses)


def measure_log_loss(network: RoutedCluster, probe: CommitProbe, index: int) -> float:
    """Kills node `index` until commits have resumed. Returns the longest interval between them."""
    start_time = time.time()
    network.cluster.kill_nodes([index])
    time.sleep(1)
    commit_count = len(probe.commit_times)
    wait_until(lambda: len(probe.commit_times) > commit_count + 20, "commits", 60)
    gap = probe.get_max_gap(start_time, time.time())
    network.start_nodes([index])
    time.sleep(1)
    return gap


def run(cluster: Cluster) -> Outcome:
    size = len(ROLES)
    nodes = [
        NodeSpecification(ROLES[index % size], f"zone-{index}", f"site-{index // size}")
        for index in range(3 * size)
    ]
    network = RoutedCluster(cluster, nodes, coordinators=[0, size, 2 * size])
    if IS_CONTROL:
        network.limit_retransmissions()
    network.start_nodes(range(len(nodes)))
    time.sleep(2)
    cluster.create_database()
    counts = ("--commit-proxies", 16, "--read-version-proxies", 16, "--log-groups", 5)
    cluster.run_command("configure", *counts)
    probe = CommitProbe(cluster.open_database(120))
    wait_until(lambda: len(list_role_indexes(cluster, "commit_proxy")) == 16, "16 commit proxies")
    time.sleep(5)
    baseline_gap = measure_log_loss(network, probe, list_role_indexes(cluster, "log")[0])
    time.sleep(5)

    controller_site = list_role_indexes(cluster, "controller")[0] // size
    for offset, duration_seconds in enumerate(PARTITION_SECONDS, 1):
        site = (controller_site + offset) % 3
        network.isolate_nodes(range(site * size, (site + 1) * size))
        time.sleep(duration_seconds)
        dead_count = len(network.list_dead_connections())
        network.end_partition()
        time.sleep(PAUSE_SECONDS if offset < len(PARTITION_SECONDS) else 0.5)

    end_time = time.time()
    gaps = []
    for _ in range(KILL_COUNT):
        indexes = [index for index in list_role_indexes(cluster, "log") if index // size != site]
        gaps.append(measure_log_loss(network, probe, indexes[len(gaps) % len(indexes)]))
    records = [record for _, _, record in network.list_events(end_time)]
    resignation_count = sum(record["event"] == "controller_resigned" for record in records)
    verdict_count = sum("is cut off from other" in record["message"] for record in records)
    return Outcome(
        max(gaps) < max(MAX_GAP_SECONDS, 3 * baseline_gap)
        and resignation_count + verdict_count <= MAX_FALSE_VERDICT_COUNT,
        f"a log's loss stops commits for {baseline_gap:.2f} s before the partitions, and for "
        f"{', '.join(f'{gap:.2f}' for gap in gaps)} s after their end; {dead_count} connections "
        "were "
        f"in TCP's backoff; {verdict_count} nodes counted as cut off; "
        f"{resignation_count} controllers resigned",
    )


run_scenario(run, memory_mib=512)
