"""A storage node that exits and restarts again and again must be replaced, and not stop writes."""

import os
import shutil
import time

from harness import Cluster, Outcome, get_error_code, run_scenario, write_random_rows
from support_stress import mount_small_disks

LOG_NODES = range(3)
MEMBER_NODES = range(3, 6)
FAILING_NODE = 5
SPARE_NODE = 8  # In the zone of FAILING_NODE.
LOG_DISK_MIB = 600
KEYS = [b"row%d" % index for index in range(5)]
VALUE_BYTES = 100_000
COMMIT_INTERVAL_SECONDS = 0.25  # 2 MB/s of overwrites.
RESTART_DELAY_SECONDS = 1  # RestartSec of the packaged service.
LOAD_SECONDS = 160
MAX_REFUSAL_SECONDS = 40


def reproduce_defect(cluster: Cluster) -> Outcome:
    with mount_small_disks(cluster, LOG_NODES, LOG_DISK_MIB):
        cluster.start_nodes(LOG_NODES, "stateless,log")
        cluster.start_nodes(MEMBER_NODES, "storage")
        cluster.create_database()
        cluster.start_nodes([SPARE_NODE], "storage")
        database = cluster.open_database(timeout_seconds=1)
        environment = {"LD_PRELOAD": cluster.build_shim("fail_large_file_syncs")}
        cluster.kill_nodes([FAILING_NODE])
        cluster.start_nodes([FAILING_NODE], "storage", environment=environment)

        start_time = last_commit_time = time.monotonic()
        restart_count = error_code = 0
        while time.monotonic() - start_time < LOAD_SECONDS:
            # In the control, the node stays down after its first exit.
            if cluster.nodes[FAILING_NODE].poll() is not None and not os.environ.get("CONTROL"):
                time.sleep(RESTART_DELAY_SECONDS)
                cluster.start_nodes([FAILING_NODE], "storage", environment=environment)
                restart_count += 1
            error_code = get_error_code(lambda: write_random_rows(database, KEYS, VALUE_BYTES))
            if error_code == 0:
                last_commit_time = time.monotonic()
            time.sleep(COMMIT_INTERVAL_SECONDS)

        refusal_seconds = time.monotonic() - last_commit_time
        if cluster.count_log_matches("process_terminated") == 0:
            raise RuntimeError("the injected sync error ended no process")
        status = cluster.get_status()
        members = [member["address"] for member in status["teams"][0]["members"]]
        has_spare_joined = cluster.get_address(SPARE_NODE) in members
        log_mib = shutil.disk_usage(cluster.get_data_directory(LOG_NODES[0])).used >> 20
        return Outcome(
            has_spare_joined and refusal_seconds < MAX_REFUSAL_SECONDS,
            f"{restart_count} restarts in {LOAD_SECONDS} s; spare joined: {has_spare_joined}; no "
            f"commit for {refusal_seconds:.0f} s (last error code {error_code}); a log uses "
            f"{log_mib} of {LOG_DISK_MIB} MiB; fully_replicated={status['fully_replicated']}; "
            f"problems {status['problems']}",
        )


if __name__ == "__main__":
    run_scenario(reproduce_defect, memory_mib=512)
