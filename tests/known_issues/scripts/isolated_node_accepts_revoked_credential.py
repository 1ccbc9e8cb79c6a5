"""A node that missed a revocation must not force the coordinators for that administrator.

The node is down during the revocation, and then runs alone. With CONTROL=1 it stops afterwards.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_credentials import copy_cluster_file, enable_tls, issue_credential
from support_recovery import IS_CONTROL


def reproduce_defect(cluster: Cluster) -> Outcome:
    enable_tls(cluster)
    cluster.start_nodes(range(5), zone_count=5)
    cluster.create_database()
    credential = issue_credential(cluster, "revoked.pem", "--administrator")
    if not IS_CONTROL:
        cluster.kill_nodes([0])
    cluster.run_command("credential", "revoke", credential)
    time.sleep(2)
    cluster.kill_nodes(list(cluster.nodes))

    environment = copy_cluster_file(cluster, "isolated.cluster")
    cluster.start_nodes([0], environment=environment)
    time.sleep(12)
    options = ("--accept-data-loss", "--credential", credential, cluster.get_address(0))
    result = cluster.try_command("force-coordinators", *options, **environment)
    return Outcome(
        result.returncode != 0 and "revoked" in result.stderr,
        f"`force-coordinators` exited {result.returncode}: {result.stderr}",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
