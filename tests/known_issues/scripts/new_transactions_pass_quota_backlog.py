"""At a read quota, retry loops without on_error must not waste most of the quota.

Trigger: no fault. 100 reads/s; 500 threads of one process run transactions of 20 point reads. After
an error, each sleeps 100 ms and creates a new transaction. CONTROL=1 retries with on_error.
"""

import threading
import time

import fdb
from harness import Cluster, Outcome, run_scenario
from support_clients import IS_CONTROL

QUOTA = 100
READ_COUNT = 20
THREAD_COUNT = 500
MEASURED_SECONDS = 25


def reproduce_defect(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    cluster.run_command("tenant", "quota", "default", "--reads-per-second", QUOTA)
    database = cluster.open_database(600)
    finished_threads: list[int] = []
    served_reads: list[int] = []

    def run_reader(thread_index: int) -> None:
        transaction = database.create_transaction()
        while True:
            try:
                for index in range(READ_COUNT):
                    transaction.get(b"key%d" % index).wait()
                    served_reads.append(index)
                finished_threads.append(thread_index)
            except fdb.FDBError as error:
                if IS_CONTROL:
                    transaction.on_error(error).wait()
                    continue
                time.sleep(0.1)
            transaction = database.create_transaction()

    for index in range(THREAD_COUNT):
        threading.Thread(target=run_reader, args=(index,), daemon=True).start()
    time.sleep(8)
    finished_threads.clear()
    served_reads.clear()
    time.sleep(MEASURED_SECONDS)
    expected_count = QUOTA * MEASURED_SECONDS // READ_COUNT
    return Outcome(
        len(finished_threads) >= expected_count / 3,
        f"{len(finished_threads)} of {expected_count} permitted transactions finish, in "
        f"{len(set(finished_threads))} threads; {len(served_reads) / MEASURED_SECONDS} reads/s",
    )


run_scenario(reproduce_defect, memory_mib=256)
