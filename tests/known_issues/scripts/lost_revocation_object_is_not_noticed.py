"""A lost or truncated object below revocations/ is never noticed by the running backup.

With the object deleted, `backup verify` exits 0, and the restored cluster accepts the revoked
credential. MODE=truncate: the listed window cannot be restored. CONTROL=1 leaves the object.
"""

import os
import time

from harness import Cluster, Outcome, run_scenario
from support_backup_tools import IS_CONTROL, get_backup_status, get_backup_url


def run_test(cluster: Cluster) -> Outcome:
    cluster.enable_tls()
    cluster.start_nodes(range(3))
    cluster.create_database()
    url = get_backup_url(cluster)
    leaked = cluster.directory / "leaked.pem"
    options = ("--authority", cluster.directory / "authority.pem", "--output", leaked)
    cluster.run_command("credential", "issue", "--administrator", *options)
    cluster.run_command("backup", "start", url)
    cluster.run_command("credential", "revoke", leaked)
    time.sleep(5)
    (path,) = (cluster.directory / "backup" / "revocations").iterdir()
    if not IS_CONTROL:
        path.write_bytes(b"") if os.environ.get("MODE") == "truncate" else path.unlink()
    time.sleep(80)  # Both rounds of the audit finish.
    status = get_backup_status(cluster)
    verification = cluster.try_command("backup", "verify", url)

    cluster.wipe_nodes(range(3))
    for pattern in ("*.incarnation", "*.revoked"):
        for path in cluster.directory.glob(pattern):
            path.unlink()
    cluster.start_nodes(range(3))
    cluster.create_database()
    restore = cluster.try_command("restore", url)
    time.sleep(2)
    options = ("--credential", leaked, "--timeout", 10)
    is_accepted = cluster.try_command("shell", *options, "-e", "set key value").returncode == 0
    return Outcome(
        restore.returncode == 0 and not is_accepted,
        f"status error {status['error']}, {len(status['windows'])} windows; verify exits "
        f"{verification.returncode}; restore exits {restore.returncode} {restore.stderr}; the "
        f"revoked credential is {'accepted' if is_accepted else 'refused'}",
    )


run_scenario(run_test, memory_mib=512)
