#!/usr/bin/env python3
"""Measures the rebuild of a storage node, and its effect on a half-loaded tenant-mix.

Starts one storage team and a spare on loopback, fills the team, and runs tenant-mix twice at the
same rate. At the start of the second run it kills one member and wipes its disk. A directory from
an earlier run is reused, which skips the loading.
"""

import argparse
import contextlib
import json
import operator
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

BALLAST_VALUE_BYTES = 100_000
WARMUP_SECONDS = 3
REBUILD_TIMEOUT_SECONDS = 600
MAX_LAG_VERSIONS = 1_000_000


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.cluster_file = str(options.directory / "cirruskv.cluster")

    def run(self, *arguments: object) -> str:
        command = [self.options.cirruskv, *map(str, arguments)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self) -> None:
        layout = ["--stateless-nodes", 4, "--log-nodes", 3, "--storage-nodes", 4]
        location = ["--directory", self.options.directory, "--base-port", self.options.base_port]
        self.run("local", "start", *location, *layout, "--", "--memory", self.options.memory)

    def stop(self) -> None:
        self.run("local", "stop", "--directory", self.options.directory)

    def list_nodes(self) -> list[Any]:
        status = json.loads(self.run("status", "-C", self.cluster_file, "--json"))
        return [node for node in status["nodes"] if node["alive"]]

    def list_members(self) -> list[Any]:
        return [node for node in self.list_nodes() if "storage" in node["roles"]]

    def load_ballast(self) -> None:
        stored_bytes = min(node["storage"]["stored_bytes"] for node in self.list_members())
        if stored_bytes >= self.options.gigabytes * 1e9:
            return
        key_count = int(self.options.gigabytes * 1e9 / BALLAST_VALUE_BYTES)
        workload = ["--workload", "large-values", "--keys", key_count, "--duration", 1]
        self.run("bench", "-C", self.cluster_file, *workload, "--no-audit", "--quiet")

    def start_mix(self, *arguments: object) -> subprocess.Popen[str]:
        """Returns once the measurement has begun."""
        command = [self.options.cirruskv, "bench", "-C", self.cluster_file, "--json", "--no-audit"]
        command += ["--keys", self.options.keys, "--processes", 4, "--clients", 4000]
        command += ["--warmup", WARMUP_SECONDS, *arguments]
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


def rebuild_member(cluster: Cluster) -> tuple[int, float]:
    """Returns the bytes on the new member's disk, and the seconds until it had caught up."""
    members = cluster.list_members()
    start_time = time.monotonic()
    os.kill(members[0]["pid"], signal.SIGKILL)
    wait_until_refused(members[0]["address"])
    directory = Path(members[0]["data_directory"])
    directory.rename(directory.with_name("wiped"))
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


def run_benchmark(cluster: Cluster) -> None:
    disk = DiskMonitor(cluster.options.directory)
    disk.start()
    start_time = time.monotonic()
    cluster.load_ballast()
    print(f"loaded in {time.monotonic() - start_time:.0f} s")
    time.sleep(cluster.options.settle)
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="needs 6 times --gigabytes")
    parser.add_argument("--cirruskv", default=Path(__file__).parents[1] / "build/bin/cirruskv")
    parser.add_argument("--base-port", type=int, default=4500)
    parser.add_argument("--gigabytes", type=float, default=10, help="stored on each member")
    parser.add_argument("--keys", type=int, default=1_000_000, help="of tenant-mix")
    parser.add_argument("--duration", type=float, default=50, help="seconds of each half-load run")
    parser.add_argument("--settle", type=float, default=0, help="idle seconds after the loading")
    parser.add_argument("--memory", default="2GiB", help="of each node")
    cluster = Cluster(parser.parse_args())
    cluster.start()
    try:
        run_benchmark(cluster)
    finally:
        cluster.stop()
        shutil.rmtree(cluster.options.directory / "wiped", ignore_errors=True)


if __name__ == "__main__":
    main()
