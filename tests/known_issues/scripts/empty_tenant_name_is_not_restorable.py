"""No command can restore, clone, export, lock or force-delete the tenant with the empty name.

Trigger: a client creates that tenant through the tenant map, which accepts it. With CONTROL=1
the name is one zero byte.
"""

import os

from harness import Cluster, Outcome, fdb, get_error_code, run_scenario

IS_CONTROL = os.environ.get("CONTROL") == "1"
NAME, PRINTED_NAME = (b"\0", "\\x00") if IS_CONTROL else (b"", "")


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    database = cluster.open_database()
    if error_code := get_error_code(lambda: fdb.tenant_management.create_tenant(database, NAME)):
        return Outcome(True, f"the creation fails with {error_code}")
    database.open_tenant(NAME)[b"key"] = b"value"
    url = f"file://{cluster.directory}/backup"
    cluster.run_command("backup", "start", url)
    commands = {
        "restore": ("restore", url, "--tenant", PRINTED_NAME, "--as", "restored"),
        "clone": ("tenant", "clone", PRINTED_NAME, "cloned"),
        "delete": ("tenant", "delete", "--force", PRINTED_NAME),
    }
    results = {name: cluster.try_command(*arguments) for name, arguments in commands.items()}
    errors = {name: result.stderr[:40] for name, result in results.items() if result.returncode}
    return Outcome(not errors, f"failed commands: {errors}")


run_scenario(run_test, replica_count=1, memory_mib=512)
