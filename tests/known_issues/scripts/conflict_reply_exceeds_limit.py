"""`not_committed` arrives after over 4 s in a healthy cluster.

Trigger: a transaction conflicts six times and reserves its key, and its next attempt takes 4.3
s. Meanwhile the first attempt of another transaction reads and writes that key. With CONTROL=1
the reserved attempt takes 2 s.
"""

import threading
import time

import fdb
from harness import Cluster, Outcome, get_error_code, run_scenario
from support_core_zones import IS_CONTROL

NOT_COMMITTED = 1020
MAX_DELAY_SECONDS = 3.5


def run(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3))
    cluster.create_database()
    time.sleep(4)  # The controller may improve the role placement after 3 s.
    database = cluster.open_database()
    slow = database.create_transaction()
    for attempt in range(6):
        slow[b"key"].wait()
        time.sleep(2.3 if attempt == 5 else 0.01)
        database[b"key"] = b"%d" % attempt
        slow[b"key"] = b"slow"
        slow.on_error(fdb.FDBError(get_error_code(slow.commit().wait))).wait()

    slow[b"key"].wait()
    slow[b"key"] = b"slow"
    threading.Timer(2 if IS_CONTROL else 4.3, lambda: get_error_code(slow.commit().wait)).start()
    other = database.create_transaction()
    other[b"key"].wait()
    other[b"key"] = b"other"
    start_time = time.monotonic()
    code = get_error_code(other.commit().wait)
    seconds = time.monotonic() - start_time
    return Outcome(
        code != NOT_COMMITTED or seconds < MAX_DELAY_SECONDS, f"error {code} after {seconds:.1f} s"
    )


run_scenario(run, memory_mib=512)
