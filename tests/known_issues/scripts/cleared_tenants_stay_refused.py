"""With many tenants above their storage quota, a tenant that clears its data stays refused for
long.

Trigger: $TENANT_COUNT tenants, by default 4,000, are above their storage quota. Then 40 of them
clear all their rows, and retry a small insert. CONTROL=1 has only those 40 tenants.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    Cluster,
    Outcome,
    get_error_code,
    run_scenario,
    run_transaction,
    write_random_rows,
)
from support_fleet import Fleet
from support_operator import IS_CONTROL
from support_sizes_disks import get_parameter, print_progress

CLEARING_COUNT = 40
TENANT_COUNT = CLEARING_COUNT if IS_CONTROL else int(get_parameter("TENANT_COUNT", 4000))
MAX_DELAY_SECONDS = 15


def try_to_insert(tenant: object) -> int:
    """Returns the error code of a commit with one new row, or 0."""
    return get_error_code(lambda: write_random_rows(tenant, [os.urandom(8).hex().encode()], 1))


def run(cluster: Cluster) -> Outcome:
    Fleet(cluster, stateless_count=3, log_count=3, storage_count=3).create_database()
    cluster.run_command("tenant", "default-quota", "--storage", 30_000)
    names = [f"tenant-{number:04}" for number in range(TENANT_COUNT)]
    cluster.run_command("tenant", "create", *names)
    database = cluster.open_database()
    tenants = [database.open_tenant(name.encode()) for name in names]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda tenant: write_random_rows(tenant, [b"a"], 40_000), tenants))
        accepted_tenants = tenants
        for _ in range(20):
            time.sleep(2)
            codes = pool.map(try_to_insert, accepted_tenants)
            accepted_tenants = [
                tenant for tenant, code in zip(accepted_tenants, codes, strict=False) if code == 0
            ]
            print_progress(f"{len(accepted_tenants)} tenants are not refused")
    if len(accepted_tenants) > TENANT_COUNT // 100:
        raise RuntimeError(
            f"expected all tenants to be refused, but {len(accepted_tenants)} are not"
        )

    refused_tenants = tenants[:: TENANT_COUNT // CLEARING_COUNT]
    for tenant in refused_tenants:
        run_transaction(tenant, lambda transaction: transaction.clear_range(b"", b"\xff"))
    start_time = time.monotonic()
    delays: list[float] = []
    while refused_tenants and time.monotonic() - start_time < 100:
        time.sleep(0.5)
        refused_tenants = list(filter(try_to_insert, refused_tenants))
        delays += [time.monotonic() - start_time] * (
            CLEARING_COUNT - len(delays) - len(refused_tenants)
        )
    delays += [100] * len(refused_tenants)
    return Outcome(
        delays[-1] < MAX_DELAY_SECONDS,
        f"of {TENANT_COUNT} refused tenants, the {CLEARING_COUNT} that cleared could insert "
        "again after "
        f"{delays[0]:.1f} to {delays[-1]:.1f} s, with a median of "
        f"{delays[CLEARING_COUNT // 2]:.1f} s",
    )


run_scenario(run, memory_mib=1024)
