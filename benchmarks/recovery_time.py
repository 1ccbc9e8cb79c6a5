#!/usr/bin/env python3
"""Measures how soon commits resume after one role's process is killed or paused under load.

Each trial runs the checked tenant-mix on a cluster of `cirruskv local`, as an open loop at a
fraction of the closed-loop peak. It signals the process, and takes the longest gap between
write commits and the slowest transaction that the clients saw.

The role `availability_zone` stands for all processes of one of three, and a further log.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
TARGET_MILLISECONDS = {"SIGKILL": 100, "SIGSTOP": 250}
AVAILABILITY_ZONE = "availability_zone"
AVAILABILITY_ZONE_TARGET_MILLISECONDS = 2000


class Cluster:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.program = str(arguments.cirruskv)
        self.location = ["--directory", str(arguments.directory)]
        self.layout = ["--base-port", str(arguments.base_port)]
        if AVAILABILITY_ZONE in (arguments.role or []):
            self.layout += ["--availability-zones", "3"]
        self.connection = ["--cluster-file", str(arguments.directory / "cirruskv.cluster")]

    def run(self, *arguments: str) -> str:
        command = [self.program, *arguments]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def get_status(self) -> Any:
        return json.loads(self.run("status", "--json", *self.connection))

    def start(self) -> None:
        """Starts the nodes that are down, and waits for full replication."""
        self.run("local", "start", *self.location, *self.layout)
        deadline = time.monotonic() + 120
        while not (status := self.get_status())["fully_replicated"]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"not fully replicated after 120 s: {status['problems']}")
            time.sleep(0.2)

    def stop(self) -> None:
        self.run("local", "stop", *self.location)


def measure_peak(cluster: Cluster, bench_arguments: list[str]) -> float:
    command = ["bench", "--json", "--quiet", "--warmup", "1", "--duration", "3"]
    report = json.loads(cluster.run(*command, *cluster.connection, *bench_arguments))
    return float(report["commits_per_second"])


def choose_processes(nodes: list[Any], role: str) -> list[int]:
    if role != AVAILABILITY_ZONE:
        return [next(node["pid"] for node in nodes if role in node["roles"])]
    first, second = random.sample([node for node in nodes if "log" in node["roles"]], 2)
    members = [node for node in nodes if node[AVAILABILITY_ZONE] == first[AVAILABILITY_ZONE]]
    return [node["pid"] for node in [*members, second]]


def run_trial(cluster: Cluster, role: str, signal_name: str, bench_arguments: list[str]) -> Any:
    """Returns the benchmark's report."""
    command = [cluster.program, "bench", "--json", *cluster.connection, *bench_arguments]
    command += ["--warmup", "1", "--duration", "4"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as bench:
        assert bench.stderr is not None
        # The first progress line after the warm-up comes 1 s into the measurement.
        next(line for line in bench.stderr if "commits/s" in line and "warm-up" not in line)
        process_ids = choose_processes(cluster.get_status()["nodes"], role)
        for process_id in process_ids:
            os.kill(process_id, signal.Signals[signal_name])
        try:
            output, error_output = bench.communicate()
        finally:
            for process_id in process_ids if signal_name == "SIGSTOP" else []:
                os.kill(process_id, signal.SIGCONT)
    if bench.returncode != 0:
        raise RuntimeError(f"the benchmark failed:\n{output}{error_output}")
    return json.loads(output)


def measure_signal(
    cluster: Cluster, role: str, signal_name: str, arguments: argparse.Namespace
) -> bool:
    """Prints each trial and a summary, and returns whether every trial met the target."""
    gaps = []
    for trial in range(1, arguments.trials + 1):
        cluster.start()
        report = run_trial(cluster, role, signal_name, arguments.bench_arguments)
        gaps.append(report["longest_commit_gap_ms"])
        print(
            f"{signal_name} trial {trial}: gap {gaps[-1]:.0f} ms, "
            f"slowest transaction {report['max_latency_ms']:.0f} ms, "
            f"{report['commits_per_second']:.0f} commits/s, load average {report['load_average']}",
            flush=True,
        )
    target = TARGET_MILLISECONDS[signal_name]
    if role == AVAILABILITY_ZONE:
        target = AVAILABILITY_ZONE_TARGET_MILLISECONDS
    print(
        f"{signal_name} of a {role}: min {min(gaps):.0f} ms, "
        f"median {statistics.median(gaps):.0f} ms, max {max(gaps):.0f} ms; "
        f"{sum(gap <= target for gap in gaps)} of {len(gaps)} within {target} ms",
        flush=True,
    )
    return bool(max(gaps) <= target)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="for the cluster's data")
    parser.add_argument("--base-port", type=int, default=4500)
    parser.add_argument("--cirruskv", type=Path, default=REPOSITORY / "build/bin/cirruskv")
    parser.add_argument("--role", action="append", help="by default log")
    parser.add_argument("--load-fraction", type=float, default=0.8, help="0 passes no --rate")
    parser.add_argument("--signal", choices=TARGET_MILLISECONDS, action="append")
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("bench_arguments", nargs="*", help="after --, for `cirruskv bench`")
    arguments = parser.parse_args()

    cluster = Cluster(arguments)
    try:
        if arguments.load_fraction > 0:
            cluster.start()
            peak = measure_peak(cluster, arguments.bench_arguments)
            print(f"peak: {peak:.0f} commits/s", flush=True)
            arguments.bench_arguments += ["--rate", f"{arguments.load_fraction * peak:.0f}"]
        results = [
            measure_signal(cluster, role, signal_name, arguments)
            for role in arguments.role or ["log"]
            for signal_name in arguments.signal or TARGET_MILLISECONDS
        ]
    finally:
        cluster.stop()
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
