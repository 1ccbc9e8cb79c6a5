"""A new client must not commit to a revoked server that has the only coordinator's address.

With CONTROL=1 the client has the `.revoked` file.
"""

import shutil

from harness import Cluster, Outcome, run_scenario, wait_until
from support_credentials import copy_cluster_file, enable_tls, issue_credential
from support_recovery import IS_CONTROL


def reproduce_defect(cluster: Cluster) -> Outcome:
    enable_tls(cluster)
    cluster.start_nodes([0])
    cluster.create_database()
    credential = issue_credential(cluster, "revoked.pem", "--node")
    cluster.run_command("credential", "revoke", credential)
    cluster.kill_nodes([0])

    shutil.rmtree(cluster.get_data_directory(0))
    credential.replace(cluster.directory / "node.pem")
    environment = copy_cluster_file(cluster, "server.cluster")
    cluster.start_nodes([0], environment=environment)
    wait_until(
        lambda: cluster.try_command("create", "--replicas", 1, **environment).returncode == 0,
        "a database on the revoked server",
    )
    client_environment = {} if IS_CONTROL else copy_cluster_file(cluster, "client.cluster")
    arguments = ("shell", "--timeout", 10, "-e", "set key value")
    result = cluster.try_command(*arguments, **client_environment)
    return Outcome(result.returncode != 0, f"the write exited {result.returncode}: {result.stderr}")


if __name__ == "__main__":
    run_scenario(reproduce_defect, replica_count=1, memory_mib=512)
