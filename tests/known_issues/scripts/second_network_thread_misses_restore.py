"""One database handle reads a lost commit, and after the restore commits without an error.

The two transactions run on two application threads. With CONTROL=1 there is one network thread.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Outcome, fdb, get_error_code, run_scenario, run_transaction, wait_until
from support_clients import IS_CONTROL, start_database

NODES = range(3)


def increment_counter(transaction: fdb.Transaction) -> int:
    value = int(transaction[b"counter"].value or b"0") + 1
    transaction[b"counter"] = b"%d" % value
    return value


def increment_across_restore(cluster: Cluster) -> Outcome:
    fdb.options.set_client_threads_per_version(1 if IS_CONTROL else 2)
    start_database(cluster)
    database = cluster.open_database()
    snapshots = cluster.take_snapshots(NODES)
    values = [run_transaction(database, increment_counter) for _ in range(3)]

    cluster.wipe_nodes(NODES)
    cluster.restore_snapshots(snapshots)
    cluster.start_nodes(NODES)
    wait_until(cluster.is_fully_replicated, "full replication after the restore")
    first_code = get_error_code(lambda: run_transaction(database, increment_counter))
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_transaction, database, increment_counter)
        second_code = get_error_code(lambda: values.append(future.result()))
    return Outcome(
        first_code != 0 and second_code != 0,
        f"one handle committed the counter values {values}; after the restore, thread 1 got "
        f"code {first_code}, and then thread 2 got code {second_code}",
    )


run_scenario(increment_across_restore, memory_mib=512)
