"""Conflicting transactions in a tenant that two resolvers divide.

A burst above 300,000 commits/s puts a resolver boundary between the keys "a" and "z", where it
stays after the burst. Each client then reads one of those keys and writes both.
With CONTROL=1 there is no burst, so one resolver has the whole tenant.
"""

import threading
import time
from typing import Any

import fdb
from harness import Cluster, Outcome, wait_until
from support_clients import IS_CONTROL, build_program

CLIENT_COUNT = 32
BURST_PROCESS_COUNT = 3
BURST_TIMEOUT_SECONDS = 30
DURATION_SECONDS = 60
MAX_GAP_SECONDS = 20


def divide_tenant(cluster: Cluster) -> None:
    program = build_program(cluster, "commit_burst", "fdb_c")
    processes = [
        cluster.start_process(program, BURST_TIMEOUT_SECONDS) for _ in range(BURST_PROCESS_COUNT)
    ]
    wait_until(
        lambda: cluster.count_log_matches("resolver_boundaries_moved"),
        "a move of the resolver boundaries, which needs 300,000 commits/s",
        BURST_TIMEOUT_SECONDS,
    )
    for process in processes:
        process.kill()


def run_clients(cluster: Cluster, calls_on_error: bool, attempt_seconds: float) -> Outcome:
    cluster.start_nodes([0], "log,storage")
    cluster.start_nodes(range(1, 7), "stateless")
    cluster.create_database()
    cluster.run_command("configure", "--resolvers", 2, "--commit-proxies", 2)
    time.sleep(6)  # The controller may improve the role placement after 3 s.
    if not IS_CONTROL:
        divide_tenant(cluster)
    time.sleep(1)
    database = cluster.open_database()
    commit_times: list[float] = []
    attempts: list[Any] = []
    start_time = time.monotonic()

    def rewrite_keys(read_key: bytes) -> None:
        transaction = database.create_transaction()
        while time.monotonic() < start_time + DURATION_SECONDS:
            attempts.append(transaction)
            try:
                transaction.get(read_key).wait()
                time.sleep(attempt_seconds)
                transaction.set(b"a", b"")
                transaction.set(b"z", b"")
                transaction.commit().wait()
                commit_times.append(time.monotonic() - start_time)
            except fdb.FDBError as error:
                if calls_on_error:
                    transaction.on_error(error).wait()
                    continue
            transaction = database.create_transaction()

    for index in range(CLIENT_COUNT):
        threading.Thread(target=rewrite_keys, args=[(b"a", b"z")[index % 2]], daemon=True).start()
        time.sleep(attempt_seconds / CLIENT_COUNT)
    time.sleep(DURATION_SECONDS)
    times = [0, *sorted(commit_times), DURATION_SECONDS]
    gap_seconds = max(end - begin for begin, end in zip(times, times[1:], strict=False))
    return Outcome(
        gap_seconds < MAX_GAP_SECONDS,
        f"{len(commit_times)} commits in {len(attempts)} attempts and {DURATION_SECONDS} s; "
        f"the longest time without a commit is {gap_seconds:.1f} s",
    )
