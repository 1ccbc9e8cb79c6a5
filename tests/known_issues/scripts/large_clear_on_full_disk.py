"""With one full disk and an intact ballast, a transaction of many clears must not stop reads."""

import os
import shutil
import time

from harness import (
    TRANSACTION_TIMED_OUT,
    Cluster,
    Outcome,
    get_error_code,
    run_scenario,
    run_transaction,
    wait_until,
    write_random_rows,
)
from support_stress import fill_disk, list_exited_nodes, mount_ext4_images

FULL_NODE = 2
DISK_MIB = 4400  # Large enough for the whole ballast of 32 MiB.
KEYS = [b"session/%0392d" % index for index in range(20_000)]
# 8 MB of keys. The control clears them in transactions of 0.4 MB.
CLEARS_PER_TRANSACTION = 1_000 if os.environ.get("CONTROL") else len(KEYS)
TIMEOUT_SECONDS = 30


def reproduce_defect(cluster: Cluster) -> Outcome:
    with mount_ext4_images(cluster, [FULL_NODE], DISK_MIB):
        cluster.start_nodes(range(3))
        cluster.create_database()
        database = cluster.open_database(TIMEOUT_SECONDS)
        write_random_rows(database, [*KEYS, b"probe"], 10)

        # After a recovery the log has a small segment, as it has once a disk stays full for long.
        cluster.kill_nodes([FULL_NODE])
        cluster.start_nodes([FULL_NODE])
        time.sleep(10)
        wait_until(
            lambda: cluster.get_status().get("retained_generation_count") == 1,
            "the retirement of the old generation",
        )
        time.sleep(3)
        directory = cluster.get_data_directory(FULL_NODE)
        fill_disk(directory / "other_program")
        database.get(b"probe")

        clear_code = 0
        for first_index in range(0, len(KEYS), CLEARS_PER_TRANSACTION):
            keys = KEYS[first_index : first_index + CLEARS_PER_TRANSACTION]
            clear_code = clear_code or get_error_code(
                lambda: run_transaction(
                    database, lambda transaction: list(map(transaction.clear, keys))
                )
            )
        read_code = get_error_code(lambda: database.get(b"probe"))
        status = cluster.get_status()
        ballast_mib = (directory / "ballast").stat().st_size >> 20
        free_mib = shutil.disk_usage(directory).free / 2**20
        exited_nodes = list_exited_nodes(cluster)

        (directory / "other_program").unlink()
        later_read_code = get_error_code(lambda: database.get(b"probe"))
        return Outcome(
            clear_code != TRANSACTION_TIMED_OUT
            and read_code == later_read_code == 0
            and not exited_nodes,
            f"error code {clear_code} for the clears, {read_code} for a read with a timeout of "
            f"{TIMEOUT_SECONDS} s, {later_read_code} after space returned; {ballast_mib} MiB of "
            f"ballast and {free_mib:.1f} free MiB remained; "
            f"exited nodes {exited_nodes}; available={status.get('available')}; "
            f"problems {status.get('problems')}",
        )


if __name__ == "__main__":
    run_scenario(reproduce_defect)
