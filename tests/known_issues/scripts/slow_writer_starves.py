"""Read-modify-writes of a hot key must not starve a writer whose attempt takes 0.4 s.

There is no blind write and no fault. With CONTROL=1 an attempt takes 0.1 s.
"""

import os
import time

from harness import Cluster, Outcome, run_scenario
from support_hot_key import run_writer, start_hot_key_load

WORK_SECONDS = 0.1 if os.environ.get("CONTROL") == "1" else 0.4
TIMEOUT_SECONDS = 45


def reproduce_defect(cluster: Cluster) -> Outcome:
    database = start_hot_key_load(cluster)
    result = run_writer(database, lambda _: time.sleep(WORK_SECONDS), TIMEOUT_SECONDS)
    return Outcome(result.has_committed, f"a writer with attempts of {WORK_SECONDS} s {result}")


if __name__ == "__main__":
    run_scenario(reproduce_defect)
