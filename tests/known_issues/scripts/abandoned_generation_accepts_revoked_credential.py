"""A generation that `recover` has abandoned must not commit for a credential that is revoked later.

Its node is paused meanwhile, and then reaches no other. With CONTROL=1 the revocation comes first.
"""

import time

from harness import Cluster, Outcome, run_scenario, wait_until
from support_credentials import copy_cluster_file, enable_tls, issue_credential
from support_lost_logs import list_loss_ids, run_recover
from support_recovery import IS_CONTROL, find_nodes_with_role


def try_recovery(cluster: Cluster) -> bool:
    if loss_ids := list_loss_ids(run_recover(cluster, "--without-logs")):
        run_recover(cluster, "--without-logs", "--accept-loss", *loss_ids)
    return cluster.try_statements("set key recovered", timeout_seconds=5).returncode == 0


def reproduce_defect(cluster: Cluster) -> Outcome:
    enable_tls(cluster)
    environment = copy_cluster_file(cluster, "abandoned.cluster")
    cluster.start_nodes([0], "stateless,log", zone_count=1, environment=environment)
    cluster.start_nodes([1], "storage", zone_count=1)
    cluster.create_database()
    wait_until(lambda: find_nodes_with_role(cluster, "coordinator") == [0], "one coordinator")
    credential = issue_credential(cluster, "revoked.pem", "--tenant", "default")
    if IS_CONTROL:
        cluster.run_command("credential", "revoke", credential)

    with cluster.pause_nodes([0]):
        cluster.start_nodes([2], "stateless,log", zone_count=1)
        location = ("--data-directory", cluster.get_data_directory(1))
        administrator = cluster.directory / "administrator.pem"
        cluster.run_command("credential", "confirm", *location, administrator)
        cluster.run_command("force-coordinators", "--accept-data-loss", cluster.get_address(1))
        wait_until(lambda: try_recovery(cluster), "a new generation")
        cluster.run_command("credential", "revoke", credential)
        cluster.kill_nodes([1, 2])
    time.sleep(12)
    options = ("--credential", credential, "--timeout", 10)
    result = cluster.try_command("shell", *options, "-e", "set key value", **environment)
    return Outcome(result.returncode != 0, f"the write exited {result.returncode}: {result.stderr}")


if __name__ == "__main__":
    run_scenario(reproduce_defect, replica_count=1, memory_mib=512)
