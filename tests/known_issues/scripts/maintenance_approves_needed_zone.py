"""`maintenance --zone` approves a zone that the commits need, while /safe-to-stop refuses it.

Trigger: nine zones, of which four accept logs. One log node dies, and the cluster becomes
`fully replicated` again, with `May fail no zone`. The command then prints "Zone ... may be
down" for another log's zone, and no transaction commits until that zone returns. With CONTROL=1
no node dies first.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_operator_fleet import IS_CONTROL, Fleet


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in range(9):
        fleet.add_node(index, f"zone-{index}", "stateless,storage" if index < 5 else "log")
    cluster.create_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    if not IS_CONTROL:
        cluster.kill_nodes(fleet.list_role_indexes("log")[:1])
        time.sleep(2)
    fleet.wait_for_full_replication()
    index = fleet.list_role_indexes("log")[0]
    http_status, body = fleet.fetch_stop_advice(index)
    result = cluster.try_command("maintenance", "--zone", f"zone-{index}")
    figure = f"/safe-to-stop gave {http_status} {body!r}; maintenance gave {result.stdout!r}"
    if result.returncode != 0:
        return Outcome(not IS_CONTROL, f"{figure} {result.stderr!r}")
    fleet.stop_nodes([index])
    has_committed = cluster.try_statements("set marker 1", timeout_seconds=20).returncode == 0
    return Outcome(has_committed, f"{figure}; a commit succeeded within 20 s: {has_committed}")


run_scenario(run_test, memory_mib=512)
