"""`recover` must list each loss while returning logs can still prevent it.

The storage nodes fail after the recovery has given up the logs, and before the salvage is
committed. CONTROL=1 omits that.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Outcome, run_scenario, wait_until
from support_lost_logs import (
    LOG_NODES,
    STORAGE_NODES,
    create_database,
    list_loss_ids,
    run_recover,
    wait_for_advice,
)
from support_operator import IS_CONTROL


def reproduce_defect(cluster: Cluster) -> Outcome:
    create_database(cluster)
    cluster.try_statements("set key value").check_returncode()
    time.sleep(1)
    cluster.kill_nodes(LOG_NODES)
    cluster.start_nodes((9, 10, 11), "log")
    wait_for_advice(cluster)
    accepted_ids = list_loss_ids(run_recover(cluster, "--without-logs"))
    with ThreadPoolExecutor() as executor:
        command = executor.submit(
            run_recover, cluster, "--without-logs", "--accept-loss", *accepted_ids
        )
        wait_until(
            lambda: (cluster.get_status().get("recovery") or {}).get("phase") == "complete",
            "the new generation",
        )
        if not IS_CONTROL:
            cluster.kill_nodes(STORAGE_NODES)
        result = command.result()
    late_ids = set(list_loss_ids(result)) - set(accepted_ids)
    return Outcome(
        not late_ids,
        f"`recover` exited {result.returncode} and listed {len(late_ids)} further losses",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
