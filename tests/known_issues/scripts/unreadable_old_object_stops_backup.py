"""One unreadable object of the oldest snapshot stops the backup for good at the next restart.

CONTROL=1 deletes the object instead, which the backup repairs with a new snapshot.
"""

import time

from harness import Cluster, Outcome, poll_until, run_scenario, wait_until
from support_backup_tools import IS_CONTROL, get_backup_status, get_backup_url, write_row
from support_bad_sector import build_environment, make_unreadable


def run_test(cluster: Cluster) -> Outcome:
    environment = build_environment(cluster)
    cluster.start_nodes(range(3), environment=environment)
    cluster.create_database()
    database = cluster.open_database()
    url = get_backup_url(cluster)
    write_row(database, b"key", b"old")
    cluster.run_command("backup", "start", url)
    (catalog,) = (cluster.directory / "backup" / "data").glob("*/*-catalog-*")
    # The second window needs no object of the first.
    cluster.run_command("backup", "stop")
    time.sleep(8)
    write_row(database, b"key", b"second")
    cluster.run_command("backup", "start", url)
    print("windows:", len(get_backup_status(cluster)["windows"]))
    if IS_CONTROL:
        catalog.unlink()
    else:
        make_unreadable(cluster, catalog)
    cluster.kill_nodes(range(3))
    cluster.start_nodes(range(3), environment=environment)
    wait_until(cluster.is_fully_replicated, "full replication")
    write_row(database, b"key", b"new")
    version = get_backup_status(cluster)["committed_version"]
    is_current = poll_until(
        lambda: (get_backup_status(cluster).get("latest_version") or 0) >= version, 40
    )
    status = get_backup_status(cluster)
    figure = f"lag {status['lag_seconds']} s, {len(status['windows'])} windows, {status['error']}"
    if not is_current:
        stop = cluster.try_command("backup", "stop", **environment)
        start = cluster.try_command("backup", "start", url, **environment)
        figure += f"; stop exits {stop.returncode}; start exits {start.returncode}: {start.stderr}"
    return Outcome(is_current, figure)


run_scenario(run_test, memory_mib=512)
