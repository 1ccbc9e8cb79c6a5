"""One object that fails with EIO stays listed without an error, and ends the check for lost
objects.

CONTROL=1 leaves the EIO out, so that the deleted object is found within seconds.
"""

import time

from harness import Cluster, Outcome, poll_until, run_scenario
from support_backup_tools import IS_CONTROL, get_backup_status, get_backup_url, write_row
from support_bad_sector import build_environment, make_unreadable


def run_test(cluster: Cluster) -> Outcome:
    environment = build_environment(cluster)
    cluster.start_nodes(range(3), environment=environment)
    cluster.create_database()
    database = cluster.open_database()
    url = get_backup_url(cluster)
    cluster.run_command("backup", "start", url)

    def write_object(key: bytes):
        """Returns an object of mutations that a durable manifest lists."""
        data_directory = cluster.directory / "backup" / "data"
        time.sleep(2)
        earlier_paths = set(data_directory.glob("*/*"))
        write_row(database, key, b"value")
        time.sleep(3)
        paths = set(data_directory.glob("*/*")) - earlier_paths
        return min(path for path in paths if path.suffix != ".tmp")

    def try_restore(name: str):
        arguments = ("restore", url, "--tenant", "default", "--as", name)
        return cluster.try_command(*arguments, **environment)

    bad_object = write_object(b"first")
    if not IS_CONTROL:
        make_unreadable(cluster, bad_object)
    time.sleep(75)  # Both rounds of the audit reach the object.
    first_error, first_restore = get_backup_status(cluster)["error"], try_restore("first")
    write_object(b"second").unlink()
    is_found = poll_until(lambda: cluster.count_log_matches("backup_object_lost") > 0, 80)
    time.sleep(8)
    status = get_backup_status(cluster)
    (cluster.directory / "bad-file").unlink(missing_ok=True)
    second_restore = cluster.try_command("restore", url, "--tenant", "default", "--as", "second")
    return Outcome(
        is_found and (first_restore.returncode == 0 or first_error is not None),
        f"after EIO: status error {first_error}, restore exits {first_restore.returncode} "
        f"{first_restore.stderr}; deletion found: {is_found}, status error {status['error']}, "
        f"{len(status['windows'])} windows, restore exits {second_restore.returncode} "
        f"{second_restore.stderr}",
    )


run_scenario(run_test, memory_mib=512)
