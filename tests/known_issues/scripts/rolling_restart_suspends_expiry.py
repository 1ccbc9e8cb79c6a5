"""After a rolling restart of a team, old keys expire only when a scan of their whole tenant
reaches them.

Trigger: a tenant has $ROW_COUNT small rows, by default 8 million, and one key with a time to
live. The three members restart one by one, each after `fully replicated`. CONTROL=1 restarts
only two of them.
"""

import time

from harness import Cluster, Outcome, poll_until, run_scenario, run_transaction, wait_until
from support_fleet import Fleet
from support_operator import IS_CONTROL
from support_sizes_disks import get_parameter, print_progress

ROW_COUNT = int(get_parameter("ROW_COUNT", 8_000_000))
TIME_TO_LIVE_SECONDS = 65
MAX_DELAY_SECONDS = 4


def run(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster, stateless_count=3, log_count=3, storage_count=3)
    fleet.create_database()
    options = ("--tenants", 1, "--keys", ROW_COUNT, "--value-bytes", 24, "--load-only", "--quiet")
    cluster.run_command("bench", "--workload", "point-read", "--processes", 1, *options)
    (name,) = set(cluster.run_command("tenant", "list").split()) - {"default"}
    tenant = cluster.open_database().open_tenant(name.encode())
    print_progress(f"loaded {name}")

    def set_key(key: bytes, milliseconds: int) -> None:
        def set_with_deadline(transaction: object) -> None:
            transaction.set(b"\xff\xff/transaction/ttl_ms", b"%d" % milliseconds)
            transaction.set(key, b"session")

        run_transaction(tenant, set_with_deadline)

    def is_present(key: bytes) -> bool:
        return bool(run_transaction(tenant, lambda transaction: transaction.get(key).present()))

    # The first scan, which the first deadline starts, does not matter for later keys.
    set_key(b"\xfefirst", 1)
    wait_until(lambda: not is_present(b"\xfefirst"), "the first expiry")
    set_key(b"\xfesession", TIME_TO_LIVE_SECONDS * 1000)
    deadline = time.monotonic() + TIME_TO_LIVE_SECONDS
    time.sleep(42)  # The key is persisted, so no restart replays its set.
    for index in (6, 7) if IS_CONTROL else (6, 7, 8):
        cluster.nodes[index].terminate()
        cluster.nodes[index].wait()
        fleet.start_nodes([index])
        time.sleep(1)
        wait_until(cluster.is_fully_replicated, "full replication")
    if (margin_seconds := deadline - time.monotonic()) < 0:
        raise RuntimeError("expected the restarts to end within TIME_TO_LIVE_SECONDS")
    poll_until(lambda: not is_present(b"\xfesession"), 200)
    delay_seconds = time.monotonic() - deadline
    return Outcome(
        delay_seconds < MAX_DELAY_SECONDS,
        f"with {ROW_COUNT} rows, a key expired {delay_seconds:.1f} s after its deadline, which was "
        f"{margin_seconds:.1f} s after the cluster was fully replicated again",
    )


run_scenario(run, memory_mib=512)
