"""A cluster whose drain has left four coordinators must not count as fully replicated."""

from harness import Cluster, Outcome, poll_until, run_scenario, wait_until
from support_recovery import find_nodes_with_role


def reproduce_defect(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(5), zone_count=5)
    cluster.create_database()
    wait_until(lambda: len(find_nodes_with_role(cluster, "coordinator")) == 5, "5 coordinators")
    cluster.run_command("drain", cluster.get_address(4))
    is_fully_replicated = poll_until(cluster.is_fully_replicated, 20)
    coordinator_count = len(find_nodes_with_role(cluster, "coordinator"))
    return Outcome(
        coordinator_count != 4 or not is_fully_replicated,
        f"{coordinator_count} coordinators; fully replicated: {is_fully_replicated}",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
