"""One tenant's sessions delay the expiry of another tenant's few keys by tens of seconds, and
rising.

Trigger, without a fault and with the default --memory: tenant `sessions` holds 1,000,000 keys
that are due in an hour. Tenant `shop` has 2,000,000 small permanent rows `user/<id>/name` (40
MB), and sets five keys `user/<id>/lock` each second with a time to live of 5 s. The control
writes the sessions without a time to live.
"""

import random
import time

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_services_common import IS_CONTROL, list_absent_keys, start_database, write_keys

SESSION_COUNT = 1_000_000
USER_COUNT = 2_000_000
BATCH_ROW_COUNT = 20_000
LOCK_LIFETIME_SECONDS = 5
LOCK_INTERVAL_SECONDS = 0.2
LOAD_SECONDS = 30
OBSERVATION_SECONDS = 60
MAX_DELAY_SECONDS = 5  # The promise is 2 s; this leaves a margin for a loaded machine.


def run(cluster: Cluster) -> Outcome:
    start_database(cluster)
    cluster.run_command("tenant", "create", "sessions", "shop")
    database = cluster.open_database()
    sessions, shop = database.open_tenant(b"sessions"), database.open_tenant(b"shop")
    write_keys(shop, [b"first"], 1)  # The one scan of a tenant's first deadline is then empty.
    for begin in range(0, USER_COUNT, BATCH_ROW_COUNT):
        write_keys(shop, (b"user/%08d/name" % n for n in range(begin, begin + BATCH_ROW_COUNT)), 0)
    for _ in range(0, SESSION_COUNT, BATCH_ROW_COUNT):
        keys = (b"session/%016x" % random.getrandbits(64) for _ in range(BATCH_ROW_COUNT))
        write_keys(sessions, keys, 0 if IS_CONTROL else 3600)
    time.sleep(5)

    deadlines: dict[bytes, float] = {}
    delays: list[float] = []
    start_time = next_lock_time = time.monotonic()
    while (now := time.monotonic()) < start_time + OBSERVATION_SECONDS:
        is_loading = now < start_time + LOAD_SECONDS
        if not is_loading and not deadlines:
            break
        if is_loading and now >= next_lock_time:
            key = b"user/%08d/lock" % random.randrange(USER_COUNT)
            write_keys(shop, [key], LOCK_LIFETIME_SECONDS)
            deadlines[key] = time.monotonic() + LOCK_LIFETIME_SECONDS
            next_lock_time += LOCK_INTERVAL_SECONDS
        due_keys = [key for key, deadline in deadlines.items() if deadline < now]
        for key in run_transaction(shop, lambda attempt: list_absent_keys(attempt, due_keys)):
            delays.append(now - deadlines.pop(key))
        time.sleep(0.05)
    delays = sorted(delays + [now - deadline for deadline in deadlines.values()])
    return Outcome(
        delays[int(0.98 * len(delays))] < MAX_DELAY_SECONDS,
        f"{sum(delay > 2 for delay in delays)} of {len(delays)} keys outlived their deadline by "
        "over "
        f"2 s; median {delays[len(delays) // 2]:.2f} s, maximum {delays[-1]:.2f} s; "
        f"{len(deadlines)} keys still exist {OBSERVATION_SECONDS - LOAD_SECONDS} s after the "
        "last set",
    )


run_scenario(run)
