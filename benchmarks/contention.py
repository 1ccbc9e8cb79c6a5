#!/usr/bin/env python3
"""Measures hot keys, noisy neighbors and overload on a cluster of `cirruskv local`.

Each scenario starts a new cluster, runs checked workloads, and prints one line for each run. The
servers, the measured clients and the neighbor's clients have separate cores, so that the figures
show the fairness of the servers and not that of the kernel's scheduler.
"""

import argparse
import json
import os
import shlex
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
TENANT_MIX = "--keys 300000"
FLOOD = "--workload read-modify-write --tenants 1 --keys 300000 --clients 2000 --processes 2"
# Those that leave work for the storage engines come last.
NEIGHBORS = {
    "hot-range": "--workload hot-range --keys-per-write 1 --processes 2",
    "reverse-scan": "--workload reverse-scan --processes 2",
    "flood": FLOOD,
    "bulk-load": "--workload bulk-load --processes 2",
    "large-transactions": "--workload large-transactions --processes 2",
}


def pin_command(cores: list[int], command: list[str]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *command]


def run_command(command: list[str]) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


class Cluster:
    """Gives the servers 5/8 of the available cores, and each group of clients half of the rest."""

    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.program = str(arguments.cirruskv)
        self.directory = directory
        self.connection = ["--cluster-file", str(directory / "cirruskv.cluster")]
        cores = sorted(os.sched_getaffinity(0))
        self.server_cores = cores[: len(cores) * 5 // 8]
        self.client_cores = cores[len(self.server_cores) :]
        self.quiet_cores = self.client_cores[: len(self.client_cores) // 2]
        self.neighbor_cores = self.client_cores[len(self.quiet_cores) :]

    def start(self) -> None:
        command = [self.program, "local", "start", "--directory", str(self.directory)]
        command += ["--base-port", str(self.arguments.base_port)]
        run_command(pin_command(self.server_cores, command + shlex.split(self.arguments.layout)))

    def stop(self) -> None:
        run_command([self.program, "local", "stop", "--directory", str(self.directory)])

    def get_status(self) -> Any:
        return json.loads(run_command([self.program, "status", "--json", *self.connection]))

    def commit_small_write(self) -> None:
        run_command([self.program, "shell", "--execute", "set key value", *self.connection])

    def list_recovery_reasons(self) -> list[str]:
        texts = (path.read_text() for path in self.directory.glob("*.log"))
        lines = (line for text in texts for line in text.splitlines())
        starts = sorted(line for line in lines if '"event":"recovery_started"' in line)
        return [json.loads(line)["message"] for line in starts]

    def make_bench_command(self, options: str, cores: list[int]) -> list[str]:
        defaults = {"--warmup": "1", "--duration": str(self.arguments.duration)}
        defaults["--cluster-file"] = self.connection[1]
        defaults["--processes"] = str(len(cores))
        words = shlex.split(options)
        for name, value in defaults.items():
            words += [] if name in words else [name, value]
        return pin_command(cores, [self.program, "bench", "--json", *words])

    def run_bench(self, options: str, cores: list[int] | None = None) -> Any:
        command = self.make_bench_command(f"{options} --quiet", cores or self.client_cores)
        return json.loads(run_command(command))

    def run_beside(self, options: str, neighbor_options: str) -> tuple[Any, Any]:
        """Returns the reports of a workload, and of a neighbor that runs throughout it."""
        neighbor_options += " --duration 3600"
        command = self.make_bench_command(neighbor_options, self.neighbor_cores)
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        ) as neighbor:
            assert neighbor.stderr is not None
            next(line for line in neighbor.stderr if "commits/s" in line)
            try:
                report = self.run_bench(options, self.quiet_cores)
            finally:
                neighbor.send_signal(signal.SIGINT)
            output, error_output = neighbor.communicate()
        if neighbor.returncode != 0:
            raise RuntimeError(f"the neighbor failed:\n{output}{error_output}")
        return report, json.loads(output)


@contextmanager
def start_cluster(arguments: argparse.Namespace) -> Iterator[Cluster]:
    directory = Path(tempfile.mkdtemp(dir=arguments.directory))
    cluster = Cluster(arguments, directory)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()
        shutil.rmtree(directory)


def print_report(label: str, report: Any, suffix: str = "") -> None:
    """Prints the p50 and p99 of each kind of transaction, in ms."""
    line = f"{label}: {report['commits_per_second']:.0f}/s"
    for name, latency in report["latency_ms"].items():
        line += f" {name} {latency['p50']:.2f},{latency['p99']:.1f}"
    if report["attempts_per_commit"] >= 1.05:
        line += f" attempts {report['attempts_per_commit']:.2f}"
    if counts := report.get("commits_per_client"):
        line += f" per-client {counts['min']},{counts['median']}"
    print(f"{line} {suffix}", flush=True)


def measure_hot_range(cluster: Cluster) -> None:
    arguments = cluster.arguments
    print_report("unloaded", cluster.run_bench("--workload latency --processes 1 --duration 1"))
    for key_count in (1, 2):
        options = f"--workload hot-range --keys-per-write {key_count} --processes 3"
        print_report(f"hot-range {key_count}", cluster.run_bench(options))
        if arguments.fdb_cluster_file:
            options += f" --cluster-file {arguments.fdb_cluster_file} --key-mode prefixes"
            options += f" --library {arguments.fdb_library} --no-server-cpu"
            print_report(f"hot-range {key_count} FoundationDB", cluster.run_bench(options))


def measure_client_counts(cluster: Cluster) -> None:
    for flag in ("", " --retry-immediately"):
        for client_count in (50, 200, 2000, 10_000):
            options = f"--workload hot-range --keys-per-write 1 --processes 3{flag}"
            options += f" --clients {client_count}"
            print_report(f"{client_count} clients{flag}", cluster.run_bench(options))


def measure_neighbors(cluster: Cluster, names: list[str]) -> None:
    """The second run alone is a control: it shows how far the p99 moves without a neighbor."""
    options = f"{TENANT_MIX} --rate {cluster.arguments.quiet_rate} --no-audit"
    print_report("alone", cluster.run_bench(f"{options} --warmup 2", cluster.quiet_cores))
    options += " --skip-load"
    for name in names:
        report, neighbor = cluster.run_beside(options, f"{NEIGHBORS[name]} --dataset {name}")
        print_report(f"beside {name}", report, f"neighbor {neighbor['commits_per_second']:.0f}/s")
    print_report("alone again", cluster.run_bench(f"{options} --warmup 2", cluster.quiet_cores))


def measure_bulk_writer(cluster: Cluster) -> None:
    """The runs alone precede and follow the other, because compaction slows a cluster over time."""
    options = f"{NEIGHBORS['bulk-load']} --no-audit"
    before = cluster.run_bench(f"{options} --dataset before", cluster.quiet_cores)
    with ThreadPoolExecutor() as executor:
        run = executor.submit(cluster.run_bench, f"{options} --dataset beside", cluster.quiet_cores)
        while not run.done():
            commit = executor.submit(cluster.commit_small_write)
            wait([run], timeout=1)
            commit.result()
    beside = run.result()
    after = cluster.run_bench(f"{options} --dataset after", cluster.quiet_cores)
    alone_rate = (before["commits_per_second"] + after["commits_per_second"]) / 2
    print_report("bulk-load alone", before)
    print_report("beside 1 commit/s", beside, f"{beside['commits_per_second'] / alone_rate:.0%}")
    print_report("alone again", after)


def get_max_resident_bytes(process_ids: list[int]) -> int:
    page_counts = (Path(f"/proc/{pid}/statm").read_text().split()[1] for pid in process_ids)
    return max(map(int, page_counts)) * os.sysconf("SC_PAGE_SIZE")


def run_overload(cluster: Cluster, label: str, options: str, peak: Any) -> None:
    """Also prints the largest resident size of a node without and with storage, in MiB, and the
    latency of a light load before the overload and about 2 s after it."""
    probe = f"{TENANT_MIX} --dataset probe --rate 10000 --processes 1 --no-audit"
    probe += " --duration 1"
    print_report("  before", cluster.run_bench(f"{probe} --warmup 2"))
    status = cluster.get_status()
    recovery_count = len(cluster.list_recovery_reasons())
    groups = [
        [node["pid"] for node in status["nodes"] if ("storage" in node["roles"]) == is_storage]
        for is_storage in (False, True)
    ]
    sizes = [0, 0]
    with ThreadPoolExecutor() as executor:
        overload = executor.submit(cluster.run_bench, options)
        while not overload.done():
            sizes = [
                max(size, get_max_resident_bytes(pids))
                for size, pids in zip(sizes, groups, strict=True)
            ]
            time.sleep(0.05)
    # The load lasts until the clients have finished their open transactions.
    end_time = time.time()
    after = cluster.run_bench(f"{probe} --warmup 1.5 --skip-load --no-cache-warmup")
    report = overload.result()
    recovery_reasons = cluster.list_recovery_reasons()[recovery_count:]
    suffix = f"{report['write_commits_per_second'] / peak['write_commits_per_second']:.0%} of peak"
    suffix += f" MiB {sizes[0] >> 20},{sizes[1] >> 20} recoveries {recovery_reasons}"
    print_report(label, report, suffix)
    print_report(f"  {after['start_unix_time'] - end_time:.1f} s after", after)


def measure_overload(cluster: Cluster) -> None:
    reports = [
        cluster.run_bench(f"{TENANT_MIX} --clients {client_count} --no-audit")
        for client_count in (4000, 12_000)
    ]
    peak = max(reports, key=lambda report: report["commits_per_second"])
    print_report("peak", peak)
    rate = peak["commits_per_second"]
    options = f"{TENANT_MIX} --rate {3 * rate:.0f} --clients 30000 --no-audit"
    run_overload(cluster, "3x", options, peak)


def measure_large_commits(cluster: Cluster) -> None:
    # Concurrent writers need disjoint keys.
    options = "--workload large-transactions --keys 10000 --no-audit"
    peak = cluster.run_bench(f"{options} --processes 2")
    print_report("10 MB peak", peak)
    run_overload(cluster, "10 MB burst", f"{options} --clients 24", peak)
    # A control: a disk that throttles sustained writes is slower by now, whatever the load.
    print_report("10 MB peak again", cluster.run_bench(f"{options} --processes 2"))


def measure_queue(cluster: Cluster) -> None:
    for client_count in (20, 2000):
        options = f"--workload queue --processes 3 --clients {client_count}"
        print_report(f"queue {client_count} clients", cluster.run_bench(options))


def measure_queue_head(cluster: Cluster) -> None:
    program = cluster.arguments.cirruskv.with_name("queue_head_benchmark")

    def measure_head(label: str, dequeue_count: int) -> None:
        command = [str(program), cluster.connection[1], str(dequeue_count)]
        print(f"{label}: {run_command(pin_command(cluster.client_cores, command))}", end="")

    for dequeue_count in (1000, 10_000_000):
        measure_head(f"{dequeue_count} dequeues", dequeue_count)
        # A restart empties the caches, once the dequeues have reached the engine.
        time.sleep(8)
        cluster.stop()
        cluster.start()
        measure_head("  restarted", 0)


def measure_uncontended(cluster: Cluster) -> None:
    report = cluster.run_bench(f"{TENANT_MIX} --clients 4000 --no-audit")
    print_report("tenant-mix", report, f"per server core {report['commits_per_server_core']:.0f}")


SCENARIOS: dict[str, Callable[[Cluster], None]] = {
    "hot-range": measure_hot_range,
    "client-counts": measure_client_counts,
    **{f"beside-{name}": partial(measure_neighbors, names=[name]) for name in NEIGHBORS},
    "beside-each": partial(measure_neighbors, names=list(NEIGHBORS)),
    "bulk-writer": measure_bulk_writer,
    "overload": measure_overload,
    "large-commits": measure_large_commits,
    "queue": measure_queue,
    "queue-head": measure_queue_head,
    "uncontended": measure_uncontended,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="for the clusters' data")
    parser.add_argument("--base-port", type=int, default=4500)
    parser.add_argument("--cirruskv", type=Path, default=REPOSITORY / "build/bin/cirruskv")
    parser.add_argument("--layout", default="", help="arguments for `cirruskv local start`")
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="default: all")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--duration", type=float, default=10, help="measured seconds of a run")
    parser.add_argument("--quiet-rate", type=int, default=30_000, help="beside a neighbor")
    parser.add_argument("--fdb-cluster-file", help="a FoundationDB cluster on the servers' cores")
    parser.add_argument("--fdb-library", help="its libfdb_c.so")
    arguments = parser.parse_args()

    for name in arguments.scenario or SCENARIOS:
        for _ in range(arguments.runs):
            with start_cluster(arguments) as cluster:
                SCENARIOS[name](cluster)


if __name__ == "__main__":
    main()
