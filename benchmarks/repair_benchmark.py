#!/usr/bin/env python3
"""Measures the repair after the loss of a storage node, and its effect on tenant-mix.

The scenario `rebuild` starts one storage team and a spare on loopback, fills the team, and runs
tenant-mix twice at half load. As the second run starts, it kills one member and wipes its disk.

The scenario `evacuation` starts three teams without a spare, kills one member under a fixed load,
and later starts an empty node. It fails if a survivor becomes suspect, if the cluster is ever
unavailable, if a transaction takes over 2 s, or if the cluster does not end fully replicated.

The scenario `reboot` starts two teams, and stops one member under load during a maintenance of its
zone. It fails if any data is copied, or on the conditions of `evacuation`.

A directory from an earlier run of the same scenario is reused, which skips the loading.
"""

import argparse
import concurrent.futures
import contextlib
import itertools
import json
import operator
import os
import re
import shutil
import signal
import socket
import statistics
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

REPLICA_COUNT = 3
BALLAST_VALUE_BYTES = 100_000
MIX_SEED = 1
WARMUP_SECONDS = 3
REBUILD_TIMEOUT_SECONDS = 600
MAX_LAG_VERSIONS = 1_000_000
MAX_TRANSACTION_SECONDS = 2
PROGRESS_INTERVAL_SECONDS = 15


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.cluster_file = str(options.directory / "cirruskv.cluster")

    def run(self, *arguments: object) -> str:
        command = [self.options.cirruskv, *map(str, arguments)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self) -> None:
        layout = ["--stateless-nodes", 4, "--log-nodes", 3]
        layout += ["--storage-nodes", self.options.storage_node_count]
        location = ["--directory", self.options.directory, "--base-port", self.options.base_port]
        self.run("local", "start", *location, *layout, "--", "--memory", self.options.memory)

    def stop(self) -> None:
        self.run("local", "stop", "--directory", self.options.directory)

    def get_status(self) -> Any:
        """The command also prints the status when its exit code reports an outage."""
        command = [self.options.cirruskv, "status", "-C", self.cluster_file, "--json"]
        return json.loads(subprocess.run(command, check=False, stdout=subprocess.PIPE).stdout)

    def list_nodes(self) -> list[Any]:
        return [node for node in self.get_status()["nodes"] if node["alive"]]

    def list_members(self) -> list[Any]:
        return [node for node in self.list_nodes() if "storage" in node["roles"]]

    def load_data(self) -> None:
        mix = ["--keys", self.options.keys, "--seed", MIX_SEED]
        self.run("bench", "-C", self.cluster_file, *mix, "--load-only", "--quiet")
        stored_bytes = sum(node["storage"]["stored_bytes"] for node in self.list_members())
        byte_count = (
            self.options.gigabytes * 1e9 * (self.options.storage_node_count // REPLICA_COUNT)
        )
        if stored_bytes >= byte_count * REPLICA_COUNT:
            return
        key_count = int(byte_count / BALLAST_VALUE_BYTES)
        workload = ["--workload", "large-values", "--keys", key_count, "--duration", 1]
        self.run("bench", "-C", self.cluster_file, *workload, "--no-audit", "--quiet")

    def start_mix(self, *arguments: object) -> subprocess.Popen[str]:
        """Returns once the measurement has begun."""
        command = [self.options.cirruskv, "bench", "-C", self.cluster_file, "--json", "--no-audit"]
        command += ["--keys", self.options.keys, "--processes", 4, "--clients", 4000]
        command += ["--skip-load", "--seed", MIX_SEED, "--warmup", WARMUP_SECONDS, *arguments]
        process = subprocess.Popen(
            list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        assert process.stdout is not None
        for line in process.stdout:
            if line.split()[:2] == [str(WARMUP_SECONDS), "s"]:
                break
        return process


class DiskMonitor(threading.Thread):
    """Samples the traffic of the directory's device, which a virtual machine may throttle."""

    INTERVAL_SECONDS = 5

    def __init__(self, directory: Path) -> None:
        super().__init__(daemon=True)
        device = directory.stat().st_dev
        self.path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self.samples: list[str] = []

    def read_counters(self) -> list[int]:
        """Returns sectors read, written and discarded, and the count and milliseconds of writes."""
        fields = self.path.read_text().split()
        return [int(fields[index]) for index in (2, 6, 13, 4, 7)]

    def run(self) -> None:
        while self.path.exists():
            previous = self.read_counters()
            time.sleep(self.INTERVAL_SECONDS)
            *sectors, count, milliseconds = map(operator.sub, self.read_counters(), previous)
            scale = 512 / 1e6 / self.INTERVAL_SECONDS
            latency = milliseconds / max(count, 1)
            rates = "/".join(f"{sector_count * scale:.0f}" for sector_count in sectors)
            self.samples.append(f"{rates}/{latency:.1f}")

    def print_last(self, seconds: float) -> None:
        samples = self.samples[-int(seconds // self.INTERVAL_SECONDS) :]
        print("  disk MB/s read/written/discarded, ms per write:", *samples, flush=True)


def read_report(process: subprocess.Popen[str]) -> Any:
    """Adds the read-only and the writing p99 of each second to the report."""
    assert process.stdout is not None
    output = process.stdout.read()
    process.wait()
    if process.returncode != 0:
        raise SystemExit(f"cirruskv bench failed:\n{output}")
    seconds = re.findall(r"p99 +([\d.]+) ms read-only +([\d.]+) ms writing", output)
    return json.loads(output.splitlines()[-1]) | {"p99_by_second": seconds}


def wait_until_refused(address: str) -> None:
    host, port = address.split(":")
    with contextlib.suppress(ConnectionRefusedError):
        while True:
            with contextlib.suppress(ConnectionResetError):
                socket.create_connection((host, int(port))).close()
            time.sleep(0.05)


def kill_node(node: Any) -> None:
    os.kill(node["pid"], signal.SIGKILL)
    wait_until_refused(node["address"])


def destroy_node(node: Any) -> None:
    """Kills the node and hides its files, whose deletion would load the survivors' disk."""
    kill_node(node)
    directory = Path(node["data_directory"])
    directory.rename(directory.with_name("wiped"))


def rebuild_member(cluster: Cluster) -> tuple[int, float]:
    """Returns the bytes on the new member's disk, and the seconds until it had caught up."""
    members = cluster.list_members()
    start_time = time.monotonic()
    destroy_node(members[0])
    cluster.start()
    while time.monotonic() - start_time < REBUILD_TIMEOUT_SECONDS:
        current = cluster.list_members()
        newest_version = max(node["storage"]["applied_version"] for node in current)
        for node in current:
            is_new = all(node["id"] != member["id"] for member in members)
            lag = newest_version - node["storage"]["applied_version"]
            if is_new and node["storage"]["complete"] and lag < MAX_LAG_VERSIONS:
                files = Path(node["data_directory"]).glob("storage/engine-*/*")
                return sum(file.stat().st_size for file in files), time.monotonic() - start_time
        time.sleep(0.25)
    raise SystemExit(f"no new member within {REBUILD_TIMEOUT_SECONDS} s")


def print_latency(label: str, report: Any) -> None:
    print(
        f"{label}: {report['commits_per_second']:.0f} commits/s, "
        f"p99 {report['latency_ms']['read_only']['p99']:.1f} ms read-only, "
        f"{report['latency_ms']['writing']['p99']:.1f} ms writing"
    )
    pairs = (f"{float(read):.0f}/{float(write):.0f}" for read, write in report["p99_by_second"])
    print("  each second:", *pairs, flush=True)


def print_peak_memory(cluster: Cluster) -> None:
    peaks: dict[str, int] = {}
    for node in cluster.list_nodes():
        status = Path(f"/proc/{node['pid']}/status").read_text()
        kind = node["zone"].split("-")[0]
        peaks[kind] = max(peaks.get(kind, 0), int(status.split("VmHWM:")[1].split()[0]) // 1024)
    print("peak resident MiB:", *(f"{kind} {size}" for kind, size in sorted(peaks.items())))


def measure_rebuild(cluster: Cluster, disk: DiskMonitor) -> None:
    peak = read_report(cluster.start_mix("--duration", 5))
    print_latency("closed loop", peak)
    half_load = ["--rate", peak["commits_per_second"] / 2, "--duration", cluster.options.duration]
    print_latency("half load", read_report(cluster.start_mix(*half_load)))
    disk.print_last(cluster.options.duration)
    mix = cluster.start_mix(*half_load)
    byte_count, seconds = rebuild_member(cluster)
    print_latency("half load with rebuild", read_report(mix))
    disk.print_last(cluster.options.duration)
    megabytes = byte_count / 1e6
    print(f"rebuilt {megabytes:.0f} MB in {seconds:.1f} s: {megabytes / seconds:.0f} MB/s")
    print_peak_memory(cluster)


def print_teams(seconds: float, status: Any) -> None:
    members = (
        node["storage"] for node in status["nodes"] if node["alive"] and "storage" in node["roles"]
    )
    sizes = {member["team"]: member["stored_bytes"] / 1e9 for member in members}
    teams = (
        f"team {team['id']}: {team['shard_count']}+{team['incoming_shard_count']} shards, "
        f"{sizes.get(team['id'], 0):.1f} GB"
        for team in status.get("teams", [])
    )
    print(f"{seconds:4.0f} s:", "; ".join(teams), flush=True)


def print_fetch_rate(statuses: list[Any]) -> None:
    """Counts the bytes that shard moves fetched, over the intervals in which they fetched any."""
    byte_count = seconds = 0.0
    for previous, current in itertools.pairwise(statuses):
        if (growth := count_fetched_bytes(current) - count_fetched_bytes(previous)) > 0:
            byte_count += growth
            seconds += current["seconds"] - previous["seconds"]
    print(f"shard moves fetched {byte_count / 1e6:.0f} MB in {seconds:.1f} s")


def sum_metric(status: Any, name: str) -> float:
    roles = (role for node in status["nodes"] for role in node["metrics"])
    return sum(float(role.get(name, 0)) for role in roles)


def count_fetched_bytes(status: Any) -> float:
    return sum_metric(status, "fetched_bytes_total")


def print_latency_by_phase(report: Any, statuses: list[Any]) -> None:
    """Compares the seconds in which shard moves fetched bytes with the others."""
    moving_seconds = {
        int(current["seconds"])
        for previous, current in itertools.pairwise(statuses)
        if count_fetched_bytes(current) > count_fetched_bytes(previous)
    }
    for label, is_moving in (("without moves", False), ("during moves", True)):
        pairs = [
            pair
            for second, pair in enumerate(report["p99_by_second"])
            if (second in moving_seconds) == is_moving
        ]
        medians = (statistics.median(map(float, kind)) for kind in zip(*pairs, strict=True))
        print(
            f"median second {label}, read-only and writing p99 in ms:",
            *(f"{median:.1f}" for median in medians),
        )


def measure_evacuation(cluster: Cluster, disk: DiskMonitor) -> None:
    measure_outage(cluster, disk, destroy_node)


def measure_reboot(cluster: Cluster, disk: DiskMonitor) -> None:
    def begin_reboot(node: Any) -> None:
        cluster.run(
            "maintenance", "-C", cluster.cluster_file, "--zone", node["zone"], "--duration", 3600
        )
        kill_node(node)

    statuses = measure_outage(cluster, disk, begin_reboot)
    last_degraded = max(
        index for index, each in enumerate(statuses) if not each["fully_replicated"]
    )
    for name in ("rebuilds_total", "fetched_bytes_total"):
        if sum_metric(statuses[last_degraded + 1], name) > sum_metric(statuses[0], name):
            raise SystemExit(f"{name} has grown during the reboot")


def measure_outage(
    cluster: Cluster, disk: DiskMonitor, stop_node: Callable[[Any], None]
) -> list[Any]:
    """Returns the samples of the status."""
    options = cluster.options
    while any(team["incoming_shard_count"] for team in cluster.get_status()["teams"]):
        time.sleep(1)
    mix = cluster.start_mix("--rate", options.rate, "--duration", options.duration)
    stop_node(cluster.list_members()[0])
    start_time = time.monotonic()
    statuses: list[Any] = []
    repair_seconds = next_print_seconds = 0.0
    with concurrent.futures.ThreadPoolExecutor() as executor:
        pending_report = executor.submit(read_report, mix)
        restart = None
        while not pending_report.done():
            statuses.append(cluster.get_status())
            seconds = statuses[-1]["seconds"] = time.monotonic() - start_time
            if not statuses[-1]["fully_replicated"]:
                repair_seconds = seconds
            if restart is None and seconds >= options.replacement_delay:
                restart = executor.submit(cluster.start)
            if seconds >= next_print_seconds:
                print_teams(seconds, statuses[-1])
                next_print_seconds += PROGRESS_INTERVAL_SECONDS
            time.sleep(0.5)
    if restart is not None:
        restart.result()

    report = pending_report.result()
    print_latency("with the outage", report)
    disk.print_last(options.duration)
    print_peak_memory(cluster)
    print_fetch_rate(statuses)
    print_latency_by_phase(report, statuses)
    suspects = {node["address"] for each in statuses for node in each["nodes"] if node["suspect"]}
    unavailable_count = sum(not status["available"] for status in statuses)
    max_seconds = report["max_latency_ms"] / 1000
    is_repaired = statuses[-1]["fully_replicated"]
    print(
        f"suspect nodes: {sorted(suspects)}; "
        f"unavailable in {unavailable_count} of {len(statuses)} samples; "
        f"generations: {len({status['generation'] for status in statuses})}; "
        f"slowest transaction: {max_seconds:.2f} s; "
        f"{'' if is_repaired else 'not '}fully replicated after {repair_seconds:.0f} s"
    )
    if suspects or unavailable_count or max_seconds > MAX_TRANSACTION_SECONDS or not is_repaired:
        raise SystemExit("the repair missed a requirement")
    return statuses


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--scenario", choices=["rebuild", "evacuation", "reboot"], default="rebuild"
    )
    parser.add_argument(
        "--directory", type=Path, required=True, help="needs 60 GB, or 36 GB for evacuation"
    )
    parser.add_argument("--cirruskv", default=Path(__file__).parents[1] / "build/bin/cirruskv")
    parser.add_argument("--base-port", type=int, default=4500)
    parser.add_argument(
        "--gigabytes", type=float, default=10, help="of large values on each member"
    )
    parser.add_argument("--keys", type=int, default=1_000_000, help="of tenant-mix")
    parser.add_argument("--duration", type=float, default=50, help="seconds of each open-loop run")
    parser.add_argument("--settle", type=float, default=0, help="idle seconds after the loading")
    parser.add_argument("--memory", default="2GiB", help="of each node")
    parser.add_argument("--rate", type=float, default=60_000, help="transactions/s in evacuation")
    parser.add_argument(
        "--replacement-delay", type=float, default=150, help="seconds until the node starts again"
    )
    parser.set_defaults(measure_repair=measure_rebuild, storage_node_count=4)
    if parser.parse_args().scenario == "evacuation":
        parser.set_defaults(measure_repair=measure_evacuation, storage_node_count=9)
        parser.set_defaults(gigabytes=1.5, duration=330, settle=20, memory="256MiB")
    if parser.parse_args().scenario == "reboot":
        parser.set_defaults(measure_repair=measure_reboot, storage_node_count=6)
        parser.set_defaults(
            gigabytes=0, rate=10_000, replacement_delay=600, duration=660, settle=40
        )
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    cluster = Cluster(options)
    cluster.start()
    try:
        spare_count = options.storage_node_count % REPLICA_COUNT
        cluster.run("configure", "-C", cluster.cluster_file, "--spare-storage-nodes", spare_count)
        disk = DiskMonitor(options.directory)
        disk.start()
        start_time = time.monotonic()
        cluster.load_data()
        print(f"loaded in {time.monotonic() - start_time:.0f} s", flush=True)
        time.sleep(options.settle)
        options.measure_repair(cluster, disk)
    finally:
        cluster.stop()
        shutil.rmtree(cluster.options.directory / "wiped", ignore_errors=True)


if __name__ == "__main__":
    main()
