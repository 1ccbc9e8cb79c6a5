"""Transactions that each need 0.5 s of a read quota must finish when many processes run them."""

import sys
import time

from harness import Cluster, Outcome, run_scenario
from support_clients import IS_CONTROL

READS_PER_SECOND = 100
READ_COUNT = 50
PROCESS_COUNT = 3 if IS_CONTROL else 60
WARMUP_SECONDS = 10
MEASURED_SECONDS = 20

CLIENT_SOURCE = """
import sys

import fdb

fdb.api_version(730)
database = fdb.open()


@fdb.transactional
def read_keys(tr):
    for index in range(int(sys.argv[1])):
        tr.get(b"key%d" % index).wait()


while True:
    read_keys(database)
    print(end=".", flush=True)
"""


def reproduce_defect(cluster: Cluster) -> Outcome:
    cluster.start_nodes(range(3), zone_count=3)
    cluster.create_database()
    cluster.run_command("tenant", "quota", "default", "--reads-per-second", READS_PER_SECOND)
    output_path = cluster.directory / "finished_transactions"
    with output_path.open("ab") as output_file:
        for _ in range(PROCESS_COUNT):
            command = (sys.executable, "-c", CLIENT_SOURCE, READ_COUNT)
            cluster.start_process(*command, stdout=output_file)
    time.sleep(WARMUP_SECONDS)
    initial_count = output_path.stat().st_size
    time.sleep(MEASURED_SECONDS)
    finished_count = output_path.stat().st_size - initial_count
    expected_count = READS_PER_SECOND * MEASURED_SECONDS // READ_COUNT
    return Outcome(
        finished_count >= expected_count / 2,
        f"{PROCESS_COUNT} processes finish {finished_count} transactions; the quota permits "
        f"{expected_count}",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect)
