"""After a shard move, due keys stay for tens of seconds, although the cluster commits
throughout.

Trigger: a tenant has 4,000,000 small permanent rows (80 MB), and among them 600 keys whose
deadlines are spread over 45 s. The operator adds three storage nodes and drains the three old
ones. No node fails or restarts. The control omits the drain and the new nodes.
"""

import random
import time
from typing import Any

from harness import CIRRUSKV, Cluster, Outcome, run_scenario, run_transaction
from support_services_common import IS_CONTROL, TIME_TO_LIVE_KEY, list_absent_keys, write_keys

USER_COUNT = 4_000_000
BATCH_ROW_COUNT = 20_000
LOCK_COUNT = 600
FIRST_LIFETIME_SECONDS = 2
LIFETIME_STEP_SECONDS = 0.075
OBSERVATION_SECONDS = 80
MAX_DELAY_SECONDS = 5  # The promise is 2 s; this leaves a margin for a loaded machine.
OLD_STORAGE_NODES = range(3, 6)
NEW_STORAGE_NODES = range(6, 9)


def run(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3), "stateless,log")
    cluster.start_nodes(OLD_STORAGE_NODES, "storage")
    cluster.create_database()
    cluster.run_command("tenant", "create", "shop")
    shop = cluster.open_database().open_tenant(b"shop")
    write_keys(shop, [b"first"], 1)  # The one scan of a tenant's first deadline is then empty.
    for begin in range(0, USER_COUNT, BATCH_ROW_COUNT):
        write_keys(shop, (b"user/%08d/name" % n for n in range(begin, begin + BATCH_ROW_COUNT)), 0)
    time.sleep(10)
    lifetimes = {
        b"user/%08d/lock" % user_id: FIRST_LIFETIME_SECONDS + index * LIFETIME_STEP_SECONDS
        for index, user_id in enumerate(random.sample(range(USER_COUNT), LOCK_COUNT))
    }

    def set_locks(transaction: Any) -> None:
        for key, lifetime_seconds in lifetimes.items():
            transaction[TIME_TO_LIVE_KEY] = b"%d" % (lifetime_seconds * 1000)
            transaction[key] = b"v"

    run_transaction(shop, set_locks)
    start_time = time.monotonic()
    if not IS_CONTROL:
        cluster.start_nodes(NEW_STORAGE_NODES, "storage")
        time.sleep(2)
        cluster.start_process(CIRRUSKV, "drain", *map(cluster.get_address, OLD_STORAGE_NODES))
    delays: list[float] = []
    while lifetimes and (elapsed := time.monotonic() - start_time) < OBSERVATION_SECONDS:
        due_keys = [key for key, lifetime in lifetimes.items() if lifetime < elapsed]
        for key in run_transaction(shop, lambda attempt: list_absent_keys(attempt, due_keys)):
            delays.append(elapsed - lifetimes.pop(key))
        time.sleep(0.05)
    delays = sorted(delays + [OBSERVATION_SECONDS - lifetime for lifetime in lifetimes.values()])
    p99_seconds = delays[int(0.99 * len(delays))]
    return Outcome(
        p99_seconds < MAX_DELAY_SECONDS,
        f"{sum(delay > 2 for delay in delays)} of {len(delays)} keys outlived their deadline by "
        "over "
        f"2 s; p99 {p99_seconds:.2f} s, maximum {delays[-1]:.2f} s",
    )


run_scenario(run)
