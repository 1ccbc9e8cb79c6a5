"""After a backward step of the wall clocks, `restore --time T` silently omits commits before T.

Trigger: all wall clocks are 20 s ahead, and a time server corrects them. A row is written 3 s
later, and T is 3 s after that, by the corrected clocks. The restore runs at once, and again
after the cluster has accepted the step. CONTROL=1 keeps the clocks correct.
"""

import time

from harness import Cluster, Outcome, is_refusal, run_scenario, wait_until
from support_backup_tools import IS_CONTROL, format_time, get_backup_url, read_rows, write_row

STEP_SECONDS = 20


def run(cluster: Cluster) -> Outcome:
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

    write_rows(STEP_SECONDS + 2)
    offset_file.unlink()
    write_rows(6)
    restore_time = time.time()
    write_rows(3)
    expected_keys = {
        key for key, end_time in commit_times.items() if end_time < restore_time - 0.25
    }

    def restore_tenant(name: str) -> Outcome:
        options = ("--tenant", "default", "--as", name, "--time", format_time(restore_time))
        result = cluster.try_command("restore", url, *options)
        if is_refusal(result):
            return Outcome(True, f"{name}: refused: {result.stderr}")
        missing_keys = expected_keys - set(read_rows(database.open_tenant(name.encode())))
        seconds = max((restore_time - commit_times[key] for key in missing_keys), default=0)
        return Outcome(
            not missing_keys,
            f"{name}: exit code 0, and {len(missing_keys)} commits of the last {seconds:.1f} s "
            "before T are missing",
        )

    outcomes = [restore_tenant("before-acceptance")]
    if not IS_CONTROL:
        wait_until(lambda: cluster.count_log_matches("clock_step_accepted"), "the acceptance", 150)
    write_rows(5)
    outcomes.append(restore_tenant("after-acceptance"))
    return Outcome(
        all(outcome.has_passed for outcome in outcomes),
        "; ".join(outcome.figure for outcome in outcomes),
    )


run_scenario(run, memory_mib=512)
