"""Logs that return before the operator has accepted a listed loss must end that loss."""

import time

from harness import Cluster, Outcome, poll_until, run_scenario
from support_lost_history import list_teams
from support_lost_logs import (
    LOG_NODES,
    TWO_TEAM_STORAGE_NODES,
    create_database,
    list_loss_ids,
    run_recover,
    start_nodes,
    wait_for_advice,
)
from support_operator import IS_CONTROL

TENANT_NAMES = [f"tenant{index}" for index in range(6)]
REPLACEMENT_LOG_NODES = (12, 13, 14)


def write_value(cluster: Cluster, value: str) -> None:
    for name in TENANT_NAMES:
        cluster.try_statements(f"set key {value}", name).check_returncode()


def reproduce_defect(cluster: Cluster) -> Outcome:
    create_database(cluster, TWO_TEAM_STORAGE_NODES)
    cluster.run_command("tenant", "create", *TENANT_NAMES)
    write_value(cluster, "old")
    time.sleep(25)  # The storage nodes flush the value.
    team = list_teams(cluster)[0]
    write_value(cluster, "new")
    time.sleep(0.5)
    cluster.kill_nodes([*team, *LOG_NODES])  # All disks stay intact.
    start_nodes(cluster, team)
    cluster.start_nodes(REPLACEMENT_LOG_NODES, "log")
    wait_for_advice(cluster)
    time.sleep(2)
    if not IS_CONTROL and not list_loss_ids(run_recover(cluster, "--without-logs")):
        raise RuntimeError("expected `recover --without-logs` to list a loss")

    start_nodes(cluster, LOG_NODES)
    has_resumed = poll_until(cluster.is_fully_replicated, 40)
    if not has_resumed:
        loss_ids = list_loss_ids(run_recover(cluster, "--without-logs"))
        if loss_ids:
            run_recover(cluster, "--accept-loss", *loss_ids).check_returncode()
        poll_until(cluster.is_fully_replicated, 40)
    answers = [cluster.try_statements("get key", name).stdout.strip() for name in TENANT_NAMES]
    return Outcome(
        set(answers) == {"new"},
        f"with every disk intact and running, has_resumed={has_resumed}; "
        f"expected 'new' in each tenant, read {answers}",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
