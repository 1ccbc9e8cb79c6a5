"""`create` exits 0 although a coordinator uses a credential that the `.revoked` file lists.

Trigger: the credential of a spare machine was revoked. After the loss of all disks, that
machine is the second coordinator of the new cluster. CONTROL=1 gives it a valid credential.
"""

from harness import Cluster, Outcome, is_refusal, poll_until, run_scenario
from support_tls_machines import IS_CONTROL, issue_credential, start_node


def run_creation_scenario(cluster: Cluster) -> Outcome:
    cluster.enable_tls()
    for index in range(3):
        start_node(cluster, index)
    cluster.create_database()
    revoked = issue_credential(cluster, "spare", "--node")
    cluster.run_command("credential", "revoke", revoked)
    cluster.wipe_nodes(range(3))
    (cluster.directory / "cirruskv.cluster.incarnation").unlink(missing_ok=True)
    for index in range(3):
        start_node(cluster, index, revoked if index == 1 and not IS_CONTROL else None)
    result = cluster.try_command("create")
    if is_refusal(result) and not IS_CONTROL:
        return Outcome(True, f"refused: {result.stderr}")
    is_serving = poll_until(cluster.is_fully_replicated, 20)
    output = result.stdout + result.stderr + cluster.try_command("status").stdout
    return Outcome(
        is_serving,
        f"`create` exited {result.returncode}; fully replicated: {is_serving}; "
        f"`create` or `status` names a credential: {'credential' in output}",
    )


run_scenario(run_creation_scenario, memory_mib=512)
