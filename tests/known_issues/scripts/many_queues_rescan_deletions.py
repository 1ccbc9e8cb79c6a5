"""The cost of a pop must not depend on the number of other queues on the storage node.

https://github.com/facebook/rocksdb/issues/5265. A busy queue runs beside another tenant's
queues, whose total rate is the same in both phases. CONTROL=1 uses the smaller queue count in
both.
"""

import time

from harness import Cluster, Outcome, run_scenario
from support_engine import STORAGE_NODE, create_single_storage_database
from support_usage import (
    IS_CONTROL,
    get_event_loop_seconds,
    run_queue_client,
    start_queue_client,
    wait_for_queue_client,
)

BUSY_ITEM_COUNT = 2_000_000
NEIGHBOR_ITEM_COUNT = 2_400_000
QUEUE_COUNTS = (400, 400 if IS_CONTROL else 2000)
DURATION_SECONDS = 30
MAX_COST_RATIO = 2


def measure_pops(cluster: Cluster, phase_index: int) -> tuple[int, float]:
    """Returns the busy queue's pop count, and the event loop's microseconds for each pop."""
    busy_name, neighbor_name = f"busy{phase_index}", f"neighbor{phase_index}"
    cluster.run_command("tenant", "create", busy_name, neighbor_name)
    queue_count = QUEUE_COUNTS[phase_index]
    busy = {"item_count": BUSY_ITEM_COUNT, "value_bytes": 20}
    neighbor = {"item_count": NEIGHBOR_ITEM_COUNT // queue_count, "value_bytes": 20}
    neighbor |= {"queue_count": queue_count, "thread_count": 40}
    run_queue_client(cluster, "push", busy_name, batch_size=5000, **busy)
    run_queue_client(cluster, "push", neighbor_name, batch_size=200, **neighbor)
    time.sleep(10)
    start_seconds = get_event_loop_seconds(cluster, STORAGE_NODE)
    neighbor |= {"batch_size": 20, "interval_us": 10_000, "duration_seconds": DURATION_SECONDS}
    neighbor_client = start_queue_client(cluster, "pop", neighbor_name, **neighbor)
    busy |= {"batch_size": 50, "duration_seconds": DURATION_SECONDS}
    busy_count = run_queue_client(cluster, "pop", busy_name, **busy)
    total_count = busy_count + wait_for_queue_client(neighbor_client)
    cpu_seconds = get_event_loop_seconds(cluster, STORAGE_NODE) - start_seconds
    return busy_count, cpu_seconds / total_count * 1e6


def check_scenario(cluster: Cluster) -> Outcome:
    create_single_storage_database(cluster)
    (few_count, few_us), (many_count, many_us) = (measure_pops(cluster, index) for index in (0, 1))
    return Outcome(
        many_us < MAX_COST_RATIO * few_us,
        f"storage CPU for each pop with {QUEUE_COUNTS} queues: {few_us:.0f} and {many_us:.0f} us "
        f"({many_us / few_us:.1f} times); pops of the busy queue: {few_count} and {many_count}",
    )


if __name__ == "__main__":
    run_scenario(check_scenario, replica_count=1)
