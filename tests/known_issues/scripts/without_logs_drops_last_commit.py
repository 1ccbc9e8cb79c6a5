"""`recover --without-logs` must keep a commit that the running storage nodes have served."""

import time

from harness import Cluster, Outcome, run_scenario, wait_until
from support_lost_logs import create_database, list_loss_ids, replace_log_disks, run_recover
from support_operator import IS_CONTROL


def reproduce_defect(cluster: Cluster) -> Outcome:
    create_database(cluster)
    database = cluster.open_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    for count in range(1, 101):
        database[b"count"] = b"%d" % count
        value_before = database[b"count"].decode()
    if IS_CONTROL:
        time.sleep(2)
    replace_log_disks(cluster)
    result = run_recover(cluster, "--without-logs")
    if list_loss_ids(result):
        return Outcome(True, "`recover` listed a loss")
    result.check_returncode()
    wait_until(cluster.is_fully_replicated, "full replication")
    value_after = cluster.try_statements("get count").stdout.strip()
    return Outcome(
        value_after == value_before,
        f"read {value_before} before the loss of the logs and {value_after} afterwards; "
        "`recover` exited 0 and listed no loss",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
