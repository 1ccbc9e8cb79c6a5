"""A tenant's feed floods a slow team without any backpressure, and that team's other tenants
stall.

Trigger: of two storage teams, one is slow (its processes are stopped for 95% of every 40 ms).
Tenant `noisy` writes at full speed to keys of the fast team, and has one feed whose rows are on
the slow team. Tenant `quiet` runs one small transaction at a time on the slow team. In the
control, `noisy` has no feed and sends the same flood directly to keys of the slow team.
"""

import os
import signal
import sys
import threading
import time
from typing import Any

import fdb
from harness import BASE_PORT, Cluster, Outcome, run_scenario, run_transaction, wait_until
from support_moves import wait_for_idle_distribution
from support_services_common import IS_CONTROL

ROW_COUNT = 6000
VALUE_BYTES = 10_000
FLOOD_SECONDS = 20
MAX_LATENCY_SECONDS = 3
RUN_SECONDS, STOP_SECONDS = 0.002, 0.038
FLOOD_SOURCE = """
import sys, time
import fdb

fdb.api_version(730)
tenant, prefix = fdb.open().open_tenant(b"noisy"), sys.argv[1].encode()
keys = [prefix + b"/%d" % index for index in range(1000)]

@fdb.transactional
def set_keys(tr):
    for key in keys:
        tr[key] = b"v"

row_count, deadline = 0, time.monotonic() + float(sys.argv[2])
while time.monotonic() < deadline:
    set_keys(tenant)
    row_count += len(keys)
print(row_count)
"""


def make_key(index: int) -> bytes:
    return b"row%06d" % index


def find_node_indexes(tenant: Any, key: bytes) -> set[int]:
    addresses = run_transaction(tenant, lambda t: fdb.locality.get_addresses_for_key(t, key).wait())
    return {int(address.rpartition(b":")[2]) - BASE_PORT for address in addresses}


def slow_down_nodes(process_ids: list[int], should_stop: threading.Event) -> None:
    while not should_stop.is_set():
        for signal_number, seconds in (signal.SIGSTOP, STOP_SECONDS), (signal.SIGCONT, RUN_SECONDS):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
            time.sleep(seconds)


def run(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3), "stateless,log")
    cluster.start_nodes(range(3, 9), "storage")
    cluster.create_database()
    wait_until(lambda: len(cluster.get_status()["teams"]) == 2, "two teams")
    quiet_names = [f"quiet-{index}" for index in range(8)]
    cluster.run_command("tenant", "create", "noisy", *quiet_names)
    database = cluster.open_database()
    noisy = database.open_tenant(b"noisy")
    for begin in range(0, ROW_COUNT, 100):
        rows = [(make_key(index), os.urandom(VALUE_BYTES)) for index in range(begin, begin + 100)]
        run_transaction(noisy, lambda transaction: [transaction.set(*row) for row in rows])

    def list_keys_of_other_team() -> list[bytes]:
        last_nodes = find_node_indexes(noisy, b"\xfe")  # The rows of feeds follow all keys.
        keys = map(make_key, range(0, ROW_COUNT, 200))
        return [key for key in keys if find_node_indexes(noisy, key) != last_nodes]

    wait_until(list_keys_of_other_team, "shards of `noisy` on both teams")
    wait_for_idle_distribution(cluster)
    slow_nodes = find_node_indexes(noisy, b"\xfe")
    quiet_tenants = (database.open_tenant(name.encode()) for name in quiet_names)
    quiet = next(each for each in quiet_tenants if find_node_indexes(each, b"key") == slow_nodes)
    prefix = "z" if IS_CONTROL else list_keys_of_other_team()[0].decode()
    if not IS_CONTROL:
        cluster.run_command("feed", "create", "noisy", "changes", "--prefix", prefix)

    should_stop = threading.Event()
    process_ids = [cluster.nodes[index].pid for index in slow_nodes]
    thread = threading.Thread(target=slow_down_nodes, args=(process_ids, should_stop), daemon=True)
    thread.start()
    command = (sys.executable, "-c", FLOOD_SOURCE, prefix, FLOOD_SECONDS)
    floods = [cluster.start_process(*command, stdout=-1) for _ in range(3)]
    latencies = []
    while any(flood.poll() is None for flood in floods):
        start_time = time.monotonic()
        try:
            run_transaction(quiet, lambda t: t.set(b"key", b"%d" % len(t[b"key"].value or b"")))
        except fdb.FDBError as error:
            print(f"a transaction of `quiet` failed with error {error.code}", file=sys.stderr)
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.02)
    should_stop.set()
    thread.join()
    row_count = sum(int(flood.stdout.read()) for flood in floods)
    return Outcome(
        max(latencies) < MAX_LATENCY_SECONDS,
        f"`quiet` ran {len(latencies)} transactions, the slowest in {max(latencies):.2f} s; "
        f"`noisy` wrote {row_count // FLOOD_SECONDS} rows/s",
    )


run_scenario(run, memory_mib=1024)
