"""After a backward step of the wall clocks, `restore --time T` with T between two windows exits 0
and restores the state from before the step.

Trigger: all wall clocks are 95 s ahead, and are corrected. After the cluster has accepted the step,
the backup is stopped for some seconds, and T lies in that gap. CONTROL=1 keeps the clocks correct.
"""

import time

from harness import Cluster, Outcome, is_refusal, run_scenario
from support_backup_tools import IS_CONTROL, format_time, get_backup_url, read_rows, write_row

STEP_SECONDS = 95


def run_test(cluster: Cluster) -> Outcome:
    offset_file = cluster.directory / "offset"
    offset_file.write_text("0" if IS_CONTROL else str(STEP_SECONDS))
    environment = {
        "LD_PRELOAD": cluster.build_shim("wall_clock_offset"),
        "WALL_CLOCK_OFFSET_FILE": str(offset_file),
    }
    cluster.start_nodes(range(3), environment=environment)
    cluster.create_database()
    url = get_backup_url(cluster)
    cluster.run_command("backup", "start", url)
    database = cluster.open_database()
    commit_times: dict[bytes, float] = {}

    def write_rows(duration_seconds: float) -> None:
        end_time = time.monotonic() + duration_seconds
        while time.monotonic() < end_time:
            key = b"row/%05d" % len(commit_times)
            write_row(database, key, b"value")
            commit_times[key] = time.time()
            time.sleep(0.1)

    write_rows(25)
    offset_file.unlink()
    write_rows(77)
    cluster.run_command("backup", "stop")
    write_rows(2)
    restore_time = time.time()
    write_rows(2)
    cluster.run_command("backup", "start", url)
    options = ("--tenant", "default", "--as", "copy", "--time", format_time(restore_time))
    result = cluster.try_command("restore", url, *options)
    if is_refusal(result):
        return Outcome(True, f"refused: {result.stderr}")
    expected_keys = {
        key for key, end_time in commit_times.items() if end_time < restore_time - 0.25
    }
    missing_keys = expected_keys - set(read_rows(database.open_tenant(b"copy")))
    seconds = max((restore_time - commit_times[key] for key in missing_keys), default=0)
    return Outcome(
        not missing_keys,
        f"exit code 0, and {len(missing_keys)} commits of the last {seconds:.1f} s before T are "
        f"missing; {cluster.count_log_matches('clock_step_accepted')} steps were accepted",
    )


run_scenario(run_test, memory_mib=512)
