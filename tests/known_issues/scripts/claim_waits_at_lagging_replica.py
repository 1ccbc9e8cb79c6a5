"""A waiting consumer sleeps at a replica that cannot reach the logs, while the queue has an
item.

Trigger: three storage nodes, and three other nodes with the remaining roles. One consumer waits
in each of six tenants, with `claim_wait_ms` 60000. A firewall then blocks the connections of
one storage node to the other nodes; clients still reach it. One item is pushed to each queue,
and ordinary reads see it. CONTROL=1 omits the block. Needs root, `ip` and `nft`.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_firewall import Firewall
from support_services_common import CLAIM_WAIT_KEY, IS_CONTROL, SKIP_CLAIMED_KEY

TENANT_NAMES = [f"tenant{index}" for index in range(6)]
MAX_DELAY_SECONDS = 12


def pop_item(transaction: Any) -> bytes | None:
    transaction[SKIP_CLAIMED_KEY] = b"1"
    transaction[CLAIM_WAIT_KEY] = b"60000"
    for key, item in transaction.snapshot.get_range_startswith(b"jobs/", limit=1):
        del transaction[key]
        return bytes(item)
    return None


def measure_delivery_time(tenant: Any) -> float:
    while run_transaction(tenant, pop_item) is None:
        pass
    return time.monotonic()


def run_consumers(cluster: Cluster) -> Outcome:
    firewall = Firewall(cluster)
    cluster.start_nodes(range(3), "stateless,log")
    cluster.start_nodes(range(3, 6), "storage")
    cluster.create_database()
    cluster.run_command("tenant", "create", *TENANT_NAMES)
    database = cluster.open_database(120)
    tenants = [database.open_tenant(name.encode()) for name in TENANT_NAMES]
    time.sleep(5)
    with ThreadPoolExecutor(len(tenants)) as executor:
        deliveries = [executor.submit(measure_delivery_time, tenant) for tenant in tenants]
        time.sleep(1)
        if not IS_CONTROL:
            firewall.block_connections(3, (0, 1, 2, 4, 5))
        time.sleep(1)
        for tenant in tenants:
            tenant[b"jobs/1"] = b"item"
        push_time = time.monotonic()
        delays = [round(max(0, delivery.result() - push_time), 1) for delivery in deliveries]
    return Outcome(max(delays) <= MAX_DELAY_SECONDS, f"seconds from push to delivery: {delays}")


run_scenario(run_consumers, memory_mib=512)
