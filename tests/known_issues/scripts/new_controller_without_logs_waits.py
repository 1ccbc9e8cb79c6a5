"""A new controller that cannot connect to the log nodes stops all commits for 20 s.

Trigger: five stateless machines, which are the coordinators, and four machines with logs and
storage. One idle stateless machine cannot open connections to the other four, as with a missing
egress rule. The cluster serves, and `status` says `fully replicated` and that a zone may fail.
Then the controller, whose node also runs a commit proxy, is killed. CONTROL=1 leaves out the
firewall rule. Needs root.
"""

import time

from harness import Cluster, Outcome, poll_until, run_scenario
from support_core_zones import IS_CONTROL, CounterClient, find_nodes, get_index
from support_firewall import Firewall
from support_links import make_rules, set_rules

STATELESS_INDEXES = range(5)
DATA_INDEXES = range(5, 9)
PROXY_COUNT = 5 if IS_CONTROL else 4  # One on each usable machine, including the controller's.
MAX_GAP_SECONDS = 5


def run(cluster: Cluster) -> Outcome:
    Firewall(cluster)
    set_rules([])
    cluster.write_cluster_file(cluster.cluster_file, STATELESS_INDEXES)
    cluster.start_nodes(STATELESS_INDEXES, "stateless", zone_count=9)
    cluster.start_nodes(DATA_INDEXES, "log,storage", zone_count=9)
    cluster.create_database()
    client = CounterClient(cluster, "counter", 0.05)
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    status = cluster.get_status()
    roles = ("controller", "sequencer", "read_version_proxy")
    busy_indexes = {index for role in roles for index in find_nodes(status, role)}
    victim = min(set(STATELESS_INDEXES) - busy_indexes)
    if not IS_CONTROL:
        set_rules(make_rules([victim], DATA_INDEXES, "drop", "connections"))
    cluster.run_command("configure", "--commit-proxies", PROXY_COUNT)

    def has_all_proxies() -> bool:
        status = cluster.get_status()
        if not status.get("fully_replicated"):
            return False
        return len(find_nodes(status, "commit_proxy")) == PROXY_COUNT

    if not poll_until(has_all_proxies, 40):
        raise TimeoutError(cluster.run_command("status"))
    time.sleep(5)
    status = cluster.get_status()
    controller = get_index(status["controller"])
    has_proxy = controller in find_nodes(status, "commit_proxy")
    begin_time = time.monotonic()
    cluster.kill_nodes([controller])
    poll_until(lambda: client.commit_times[-1] > begin_time + 2, 60)
    gap_seconds = client.get_longest_gap(begin_time)
    log_text = (cluster.directory / f"node-{victim}.log").read_text()
    return Outcome(
        gap_seconds <= MAX_GAP_SECONDS,
        f"no commit for {gap_seconds:.1f} s; the controller had a commit proxy: {has_proxy}; "
        f"status tolerated {status['fault_tolerance']}; node {victim} was elected "
        f"{log_text.count('controller_elected')} times",
    )


run_scenario(run, memory_mib=256)
