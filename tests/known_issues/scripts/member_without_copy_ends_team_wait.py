"""A member without its copy ends the wait for its team, so old logs resume without an operator.

Trigger: as in old_logs_resume_unattended.py, but one member of the late team starts at once.
With MODE=directory (default) it lacks its `storage` subdirectory; with MODE=roles it has its
copy and runs with `--roles stateless`. CONTROL=1 starts it unchanged.
"""

import os
import re
import shutil
import time

from harness import BASE_PORT, Cluster, Outcome, poll_until, run_scenario
from support_operator_fleet import IS_CONTROL, Fleet

LOG_INDEXES = (3, 4, 5)
TENANT_NAMES = [f"tenant{number}" for number in range(4)]


def read_markers(cluster: Cluster) -> dict[str, str]:
    results = {name: cluster.try_statements("get marker", name, 3) for name in TENANT_NAMES}
    return {
        name: result.stdout.strip() for name, result in results.items() if not result.returncode
    }


def run_test(cluster: Cluster) -> Outcome:
    fleet = Fleet(cluster)
    for index in range(12):
        roles = ("stateless", "log", "storage", "storage")[index // 3]
        fleet.add_node(index, f"zone-{index % 3}", roles)
    cluster.create_database()
    cluster.run_command("tenant", "create", *TENANT_NAMES)
    for name in TENANT_NAMES:
        cluster.try_statements("set marker old", name).check_returncode()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    first_team, second_team = (
        [int(port) - BASE_PORT for port in re.findall(r"127.0.0.1:(\d+)", str(team["members"]))]
        for team in cluster.get_status()["teams"]
    )
    cluster.kill_nodes(second_team)
    generation = cluster.get_status()["generation"]
    snapshots = cluster.take_snapshots(LOG_INDEXES)
    acknowledged_names = [
        name
        for name in TENANT_NAMES
        if cluster.try_statements("set marker new", name, 5).returncode == 0
    ]
    time.sleep(40)  # The first team persists the commits.
    if cluster.get_status()["generation"] != generation:
        raise RuntimeError("a recovery has followed the snapshots")
    cluster.kill_nodes(list(cluster.nodes))
    cluster.wipe_nodes(LOG_INDEXES)
    cluster.restore_snapshots(snapshots)
    member = first_team[0]
    roles = "storage"
    if not IS_CONTROL and os.environ.get("MODE") == "roles":
        roles = "stateless"
    elif not IS_CONTROL:
        shutil.rmtree(cluster.get_data_directory(member) / "storage")
    fleet.start_nodes(index for index in range(12) if index not in first_team)
    cluster.start_nodes([member], roles)
    poll_until(lambda: cluster.get_status().get("recovery", {}).get("phase") == "complete", 45)
    values = read_markers(cluster)
    stale_names = [name for name in acknowledged_names if values.get(name, "new") != "new"]
    return Outcome(
        not stale_names,
        f"{len(acknowledged_names)} tenants had 'new' acknowledged; without a command, reads gave "
        f"{values}; the member's exit code is {cluster.nodes[member].poll()}",
    )


run_scenario(run_test, memory_mib=512)
