#!/usr/bin/env python3
"""Measures how a storage node with little CPU time and many TLS clients recovers from a delay.

The clients are those of connection_storm.py. Once all have connected, the only storage node runs
for just --cpu-share of each period, and is then paused once. The report is JSON.
"""

import argparse
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from connection_storm import REPOSITORY, Benchmark

PERIOD_SECONDS = 0.05
SAMPLE_SECONDS = 2
BASELINE_SAMPLE_COUNT = 3


def throttle_process(pid: int, cpu_share: float, seconds: float) -> None:
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PERIOD_SECONDS * (1 - cpu_share))
        if cpu_share > 0:
            os.kill(pid, signal.SIGCONT)
            time.sleep(PERIOD_SECONDS * cpu_share)


class OverloadBenchmark(Benchmark):
    def list_layout_arguments(self) -> tuple[object, ...]:
        return ("--replicas", 1, "--stateless-nodes", 3, "--log-nodes", 1, "--storage-nodes", 1)

    def count_commits(self, pid: int, sample_count: int) -> list[int]:
        """Returns the commits per second of each sample, while the process `pid` is throttled."""
        self.collect_statistics()
        rates = []
        with ThreadPoolExecutor() as executor:
            seconds = sample_count * SAMPLE_SECONDS
            executor.submit(throttle_process, pid, self.arguments.cpu_share, seconds)
            for _ in range(sample_count):
                start_time = time.monotonic()
                time.sleep(SAMPLE_SECONDS)
                commit_count = sum(entry.commit_count for entry in self.collect_statistics())
                rates.append(round(commit_count / (time.monotonic() - start_time)))
        return rates

    def measure_phases(self) -> dict[str, Any]:
        arguments = self.arguments
        tenants = [f"tenant-{index}" for index in range(arguments.processes)]
        storage_core, *other_cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, other_cores)
        self.start_cluster(tenants)
        nodes = json.loads(self.run_command("status", "--json"))["nodes"]
        pid = next(node["pid"] for node in nodes if "storage" in node["roles"])
        self.cleanup.callback(os.kill, pid, signal.SIGCONT)
        for thread in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), [storage_core])
        self.start_clients(tenants, arguments.handles, arguments.interval)
        connection = self.measure_phase(arguments.processes * arguments.handles - 1, 0)

        baseline_rates = self.count_commits(pid, BASELINE_SAMPLE_COUNT)
        throttle_process(pid, 0, arguments.pause)
        rates = self.count_commits(pid, round(arguments.duration / SAMPLE_SECONDS))
        return {
            "connected_clients": connection["connected_clients"] + 1,
            "commits_per_second_before": baseline_rates,
            "commits_per_second_after": rates,
            "logged_refusals": self.count_events("connection_refused"),
            "load_average": round(os.getloadavg()[0]),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "build")
    parser.add_argument("--base-port", type=int, default=4500)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--handles", type=int, default=1000, help="in each process")
    parser.add_argument(
        "--interval", type=float, default=2, help="mean seconds between a handle's transactions"
    )
    parser.add_argument("--cpu-share", type=float, default=0.15, help="of the storage node")
    parser.add_argument("--pause", type=float, default=3, help="seconds")
    parser.add_argument("--duration", type=float, default=30, help="seconds after the pause")
    parser.add_argument("--timeout", type=float, default=120, help="seconds for all to connect")
    with ExitStack() as cleanup:
        print(json.dumps(OverloadBenchmark(parser.parse_args(), cleanup).measure_phases()))


if __name__ == "__main__":
    main()
