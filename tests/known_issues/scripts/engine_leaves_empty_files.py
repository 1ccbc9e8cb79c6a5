"""Restarts of a storage node must not accumulate empty write-ahead log files."""

from harness import Cluster, Outcome, poll_until, run_scenario, wait_until


def reproduce_defect(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    for _ in range(4):
        cluster.kill_nodes([0])
        cluster.start_nodes([0])
        wait_until(cluster.is_fully_replicated, "full replication")
    cluster.try_statements("set key value").check_returncode()

    def count_files() -> int:
        return len(list(cluster.get_data_directory(0).glob("storage/engine-*/*.log")))

    return Outcome(poll_until(lambda: count_files() <= 2, 60), f"{count_files()} files")


if __name__ == "__main__":
    run_scenario(reproduce_defect, replica_count=1, memory_mib=512)
