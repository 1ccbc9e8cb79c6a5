"""A tenant must keep 80% of its commit rate when its only neighbor commits 50 times a second."""

import time

from harness import Cluster, Outcome, run_scenario
from support_fleet import Benchmark, Fleet

NEIGHBOR_RATE = 50
MIN_RATE_FRACTION = 0.8


def measure_writer_rate(cluster: Cluster, dataset: str) -> float:
    options = ("--workload", "sequential-keys", "--dataset", dataset, "--value-bytes", 500)
    writer = Benchmark(cluster, *options, "--warmup", 1, "--duration", 3, "--no-audit")
    return float(writer.wait_for_report()["commits_per_second"])


def reproduce_defect(cluster: Cluster) -> Outcome:
    Fleet(cluster, stateless_count=5, log_count=3, storage_count=3).create_database()
    options = ("--workload", "blind-write", "--tenants", 1, "--keys", 1000)
    neighbor = Benchmark(cluster, *options, "--rate", NEIGHBOR_RATE, "--duration", 60)
    time.sleep(5)
    shared_rate = measure_writer_rate(cluster, "shared")
    neighbor.send_interrupt()
    neighbor.wait_for_report()
    exclusive_rate = measure_writer_rate(cluster, "exclusive")
    return Outcome(
        shared_rate >= MIN_RATE_FRACTION * exclusive_rate,
        f"{exclusive_rate:.0f} commits/s of 500 bytes alone, {shared_rate:.0f}/s "
        f"({shared_rate / exclusive_rate:.0%}) beside a tenant with {NEIGHBOR_RATE} commits/s",
    )


if __name__ == "__main__":
    run_scenario(reproduce_defect)
