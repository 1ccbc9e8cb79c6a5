"""Under a read quota, a batch consumer with `skip_claimed` never takes an item.

Trigger: the tenant has `--reads-per-second 100` and a queue of 2,000 small items. Its only
client takes one batch, with a single range read of limit 1,000 in the mode `want_all`, in the
standard retry loop. The control omits `skip_claimed`.
"""

import time
from typing import Any

import fdb
from harness import Cluster, Outcome, get_error_code, run_scenario, run_transaction
from support_services_common import IS_CONTROL, SKIP_CLAIMED_KEY, start_database

ITEM_COUNT = 2000
BATCH_ITEM_COUNT = 1000
READS_PER_SECOND = 100
TIMEOUT_SECONDS = 40


def push_items(transaction: Any) -> None:
    for index in range(ITEM_COUNT):
        transaction[b"jobs/%06d" % index] = b"item"


def run(cluster: Cluster) -> Outcome:
    start_database(cluster)
    cluster.run_command("tenant", "create", "shop")
    tenant = cluster.open_database(TIMEOUT_SECONDS).open_tenant(b"shop")
    run_transaction(tenant, push_items)
    cluster.run_command("tenant", "quota", "shop", "--reads-per-second", READS_PER_SECOND)
    time.sleep(2)
    batch_sizes: list[int] = []

    def take_batch(transaction: Any) -> None:
        batch_sizes.append(0)
        if not IS_CONTROL:
            transaction[SKIP_CLAIMED_KEY] = b"1"
        rows = transaction.snapshot.get_range(
            b"jobs/", b"jobs0", limit=BATCH_ITEM_COUNT, streaming_mode=fdb.StreamingMode.want_all
        ).to_list()
        for row in rows:
            del transaction[row.key]
        batch_sizes[-1] = len(rows)

    start_time = time.monotonic()
    error_code = get_error_code(lambda: run_transaction(tenant, take_batch))
    return Outcome(
        error_code == 0 and batch_sizes[-1] > 0,
        f"took {0 if error_code else batch_sizes[-1]} items in "
        f"{time.monotonic() - start_time:.2f} s "
        f"and {len(batch_sizes)} attempts; error code {error_code}",
    )


run_scenario(run)
