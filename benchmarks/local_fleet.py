#!/usr/bin/env python3
"""Measures the costs that grow with the node count, with one process for each node.

The defaults start 337 servers and 200 clients, and need 32 cores. The report has the cores and the
wake-ups of each kind of node, and the rates of the servers' batches, during `tenant-mix`.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
COUNTERS = {
    "log": ["records", "syncs", "batches_sent", "empty_batches_sent", "batch_requests"],
    "read_version_proxy": ["batches", "first_read_hits", "first_read_misses"],
    "commit_proxy": ["batches"],
    "storage": ["reads"],
}
STAGES = {
    "read_version_proxy": ["queue", "confirmation"],
    "commit_proxy": ["queue", "resolution", "logging"],
    "log": ["sync"],
}


def run_program(arguments: argparse.Namespace, command: str) -> str:
    program = arguments.build / "bin/cirruskv"
    return subprocess.check_output([program, *command.split()], text=True)


def sample_counters(arguments: argparse.Namespace, cluster_file: Path) -> dict[str, float]:
    status = json.loads(run_program(arguments, f"status -C {cluster_file} --json"))
    totals: Counter[str] = Counter({"seconds": time.monotonic_ns()})
    for node in status["nodes"]:
        kind = node["zone"].split("-")[0]
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            run_nanoseconds, _, run_count = map(int, (thread / "schedstat").read_text().split())
            totals[f"{kind} cores"] += run_nanoseconds
            totals["server cores"] += run_nanoseconds
            totals[f"{kind} wake-ups"] += run_count
            if kind != "storage":
                totals[f"node {node['zone']} cores"] += run_nanoseconds
        for metrics in node.get("metrics", []):
            for name in COUNTERS.get(metrics["role"], []):
                totals[f"{metrics['role']} {name}"] += int(metrics.get(f"{name}_total", 0))
            for stage in STAGES.get(metrics["role"], []):
                name = f"stage {metrics['role']} {stage}"
                totals[f"{name} sum"] += int(metrics[f"{stage}_seconds_sum"] * 1e6)
                totals[f"{name} count"] += int(metrics[f"{stage}_seconds_count"])
    return {
        name: total / 1e9 if name.endswith(("cores", "seconds")) else total
        for name, total in totals.items()
    }


def load_dataset(arguments: argparse.Namespace, cluster_file: Path) -> str:
    """Returns the `bench` command that selects the loaded data."""
    dataset = (
        f"bench -C {cluster_file} --quiet --seed {time.time_ns() % 1_000_000} "
        f"--workload {arguments.workload} --tenants {arguments.tenants} --keys {arguments.keys}"
    )
    run_program(arguments, f"{dataset} --load-only")
    return dataset


def measure_load(
    arguments: argparse.Namespace, cluster_file: Path, dataset: str, rate: float
) -> dict[str, Any]:
    start_time = time.time() + arguments.start_delay
    load = (
        f"{dataset} --skip-load --json --no-audit --no-server-cpu --start-at {start_time} "
        f"--library {arguments.build / 'lib/libfdb_c.so'} --rate {rate} "
        f"--processes {arguments.processes} --clients {32 * arguments.processes} "
        f"--warmup {arguments.warmup} --duration {arguments.duration}"
    )
    command = [arguments.build / "bin/cirruskv", *load.split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
        # A status request disturbs the cluster, so both lie outside the measured latencies.
        time.sleep(start_time + arguments.warmup - 2 - time.time())
        before = sample_counters(arguments, cluster_file)
        time.sleep(start_time + arguments.warmup + arguments.duration - 0.1 - time.time())
        after = sample_counters(arguments, cluster_file)
        output, _ = bench.communicate()
    if bench.returncode != 0:
        raise SystemExit(f"cirruskv bench exited with status {bench.returncode}: {output[-500:]}")
    report = json.loads(output)
    seconds = after.pop("seconds") - before["seconds"]
    rates = {
        name: round((after[name] - before.get(name, 0)) / seconds, 2) for name in sorted(after)
    }
    node_cores = {name.split()[1]: rates.pop(name) for name in list(rates) if name[:5] == "node "}
    stage_times = {
        f"{role} {stage}": round(
            rates.pop(f"stage {role} {stage} sum")
            / rates.pop(f"stage {role} {stage} count")
            / 1000,
            2,
        )
        for role, stages in STAGES.items()
        for stage in stages
    }
    return {
        "commits_per_second": report["commits_per_second"],
        "latency_ms": report["latency_ms"],
        "client cores": round(report["client_cpu_seconds"] / arguments.duration, 2),
        "mean stage ms": stage_times,
        **rates,
        "busy nodes": {zone: cores for zone, cores in node_cores.items() if cores >= 0.1},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=REPOSITORY / "build")
    parser.add_argument("--base-port", type=int, default=4500)
    parser.add_argument("--storage-nodes", type=int, default=300)
    parser.add_argument("--log-nodes", type=int, default=17)
    parser.add_argument("--stateless-nodes", type=int, default=20)
    parser.add_argument(
        "--start-options", default="", help="for `local start`, such as role counts"
    )
    parser.add_argument("--workload", default="tenant-mix")
    parser.add_argument("--tenants", type=int, default=4000)
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--processes", type=int, default=200)
    parser.add_argument("--rate", type=float, nargs="+", default=[25_000], help="one run for each")
    parser.add_argument("--start-delay", type=float, default=20, help="for the clients' start")
    parser.add_argument("--warmup", type=float, default=15, help="seconds; more than 2")
    parser.add_argument("--duration", type=float, default=20)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="local-fleet-") as directory:
        try:
            run_program(
                arguments,
                f"local start --directory {directory} --base-port {arguments.base_port} "
                f"--storage-nodes {arguments.storage_nodes} --log-nodes {arguments.log_nodes} "
                f"--stateless-nodes {arguments.stateless_nodes} {arguments.start_options} "
                "-- --memory 256MiB",
            )
            cluster_file = Path(directory) / "cirruskv.cluster"
            dataset = load_dataset(arguments, cluster_file)
            for rate in arguments.rate:
                report = measure_load(arguments, cluster_file, dataset, rate)
                print(json.dumps(report), flush=True)
        finally:
            run_program(arguments, f"local stop --directory {directory}")


if __name__ == "__main__":
    main()
