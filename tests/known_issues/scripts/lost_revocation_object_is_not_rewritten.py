"""A backup that has lost a revocation object passes `backup verify`, and its restore undoes the
revocation.

Trigger: a bit of revocations/<name> flips while the backup runs. `backup verify` says "delete
it, and revoke them again", and the operator does both. The cluster is lost later, and its
backup is restored from a machine without the `.revoked` file. MISSING=1 only deletes the
object. CONTROL=1 leaves it intact.
"""

import os
import time

from harness import Cluster, Outcome, poll_until, run_scenario, wait_until
from support_tls_machines import IS_CONTROL, can_write, issue_credential, start_node


def create_cluster(cluster: Cluster) -> None:
    for index in range(3):
        start_node(cluster, index)
    cluster.create_database()


def run_revocation_scenario(cluster: Cluster) -> Outcome:
    cluster.enable_tls()
    create_cluster(cluster)
    cluster.run_command("shell", "-e", "set row confidential")
    leaked = issue_credential(cluster, "leaked", "--administrator")
    store = cluster.directory / "backup"
    url = f"file://{store}"
    cluster.run_command("backup", "start", url)
    cluster.run_command("credential", "revoke", leaked)
    wait_until(lambda: list(store.glob("revocations/" + "[0-9a-f]" * 32)), "a revocation object")
    time.sleep(5)
    (path,) = store.glob("revocations/" + "[0-9a-f]" * 32)
    if os.environ.get("MISSING") == "1":
        path.unlink()
    elif not IS_CONTROL:
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        result = cluster.try_command("backup", "verify", url)
        print(result.stdout, result.stderr)
        path.unlink()
        print(cluster.run_command("credential", "revoke", leaked))
    poll_until(lambda: list(store.glob("revocations/*")), 40)
    verification = cluster.try_command("backup", "verify", url)
    print(verification.stdout, cluster.run_command("backup", "status"))

    cluster.wipe_nodes(range(3))
    for stale_path in cluster.directory.glob("cirruskv.cluster.*"):
        stale_path.unlink()
    create_cluster(cluster)
    cluster.run_command("restore", url)
    if not can_write(cluster, cluster.directory / "administrator.pem"):
        raise RuntimeError("a valid credential cannot write after the restore")
    if not can_write(cluster, leaked):
        return Outcome(True, "the revoked credential is refused")
    return Outcome(
        verification.returncode != 0,
        f"the revoked administrator has access; `backup verify` exited {verification.returncode}",
    )


run_scenario(run_revocation_scenario, memory_mib=512)
