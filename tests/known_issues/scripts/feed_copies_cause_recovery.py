"""One commit of 300 KB, by a tenant with 16 feeds, makes the whole cluster recover.

Trigger, with default settings: 16 feeds over all keys of a tenant, and one commit of 60,000
sets of 3-byte keys. The control has no feed. The result depends on the speed of the CPU.
"""

from typing import Any

from harness import Cluster, NeighborMonitor, Outcome, get_error_code, run_scenario, run_transaction
from support_services_common import IS_CONTROL

FEED_COUNT = 0 if IS_CONTROL else 16
SET_COUNT = 60_000
COMMIT_COUNT = 3


def set_keys(transaction: Any) -> None:
    for index in range(SET_COUNT):
        transaction[index.to_bytes(3, "big")] = b""


def run(cluster: Cluster) -> Outcome:
    cluster.create_two_tenant_database()
    for index in range(FEED_COUNT):
        cluster.run_command("feed", "create", "noisy", f"{index:x}", "--prefix", "")
    tenant = cluster.open_database().open_tenant(b"noisy")
    monitor = NeighborMonitor(cluster)
    error_codes = []
    for _ in range(COMMIT_COUNT):
        error_codes.append(get_error_code(lambda: run_transaction(tenant, set_keys)))
        monitor.observe_nodes(2)
    silence_count = cluster.count_log_matches('"message":"the commit_proxy on')
    return monitor.collect_outcome(
        f"commit error codes {error_codes}; {silence_count} recoveries for a silent commit proxy"
    )


run_scenario(run)
