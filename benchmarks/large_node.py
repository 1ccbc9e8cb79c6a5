#!/usr/bin/env python3
"""Measures one storage node whose data is many times its memory. The machine must be idle.

The node runs in an existing memory cgroup, whose limit holds its page cache down. The steps share
one directory: `load` comes first, and `clear` last.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

TENANT_COUNT = 8
SECTOR_BYTES = 512
RECLAMATION_TIMEOUT_SECONDS = 600


class Node:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.data_directory = options.directory / "storage"
        self.key_count = int(options.gigabytes * 1e9 / options.value_bytes)
        self.process_id = 0

    def run_command(self, *arguments: object) -> str:
        command = [self.options.cirruskv, *map(str, arguments)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def run_bench(self, *arguments: object) -> str:
        dataset = ["--keys", self.key_count, "--value-bytes", self.options.value_bytes]
        dataset += ["--tenants", TENANT_COUNT, "--zipf", 0]
        return self.run_command("bench", *dataset, "--quiet", *arguments)

    def measure_rate(self, workload: str, seconds: float, *arguments: object) -> float:
        timing = ["--warmup", 0, "--duration", seconds, "--skip-load", "--no-audit", "--json"]
        report = json.loads(self.run_bench("--workload", workload, *timing, *arguments))
        return float(report["commits_per_second"])

    @contextlib.contextmanager
    def run_server(self, port: int, directory: Path, *arguments: str) -> Iterator[int]:
        command = [self.options.cirruskv, "server", "--listen", f"127.0.0.1:{port}"]
        command += ["--data-directory", directory, "--log-level", "error", *arguments]
        with subprocess.Popen(command) as process:
            try:
                yield process.pid
            finally:
                process.terminate()

    @contextlib.contextmanager
    def run_cluster(self) -> Iterator[None]:
        directory, port = self.options.directory, self.options.base_port
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "cirruskv.cluster").write_text(f"large@127.0.0.1:{port}\n")
        os.environ["FDB_CLUSTER_FILE"] = str(directory / "cirruskv.cluster")
        storage = ["--roles", "storage", "--memory", self.options.memory]
        with (
            self.run_server(port, directory / "log", "--roles", "stateless,log"),
            self.run_server(port + 1, self.data_directory, *storage) as self.process_id,
        ):
            (self.options.cgroup / "cgroup.procs").write_text(str(self.process_id))
            yield

    def list_tables(self) -> list[Path]:
        return list(self.data_directory.glob("storage/engine-*/*.table"))

    def count_table_bytes(self) -> int:
        byte_count = 0
        for path in self.list_tables():
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_size
        return byte_count

    def count_written_bytes(self) -> int:
        fields = Path(f"/proc/{self.process_id}/io").read_text().split()
        return int(fields[fields.index("write_bytes:") + 1])

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process_id}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def read_peak_resident_mebibytes(self) -> int:
        fields = Path(f"/proc/{self.process_id}/status").read_text().split()
        return int(fields[fields.index("VmHWM:") + 1]) // 1024

    def count_device_reads(self) -> tuple[int, int]:
        """Returns their count and their bytes."""
        device = self.data_directory.stat().st_dev
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        fields = path.read_text().split()
        return int(fields[0]), int(fields[2]) * SECTOR_BYTES

    def run_in_each_tenant(self, statement: str) -> None:
        for tenant in json.loads(self.run_command("tenant", "list", "--json")):
            self.run_command("shell", "--tenant", tenant["name"], "--execute", statement)


def evict_tables(node: Node) -> None:
    for path in node.list_tables():
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def load_rows(node: Node) -> None:
    node.run_command("create", "--replicas", 1)
    start_time = time.monotonic()
    node.run_bench("--load-only")
    seconds = time.monotonic() - start_time
    print(f"load: {node.count_table_bytes() / 1e9:.1f} GB in {seconds:.0f} s")


def measure_disk(node: Node) -> float:
    """Returns the rate of fio's reads, with the size and the queue depth of a node's."""
    command = ["fio", "--name=reads", f"--directory={node.options.directory}", "--unlink=1"]
    command += ["--size=1g", "--rw=randread", "--bs=8k", "--direct=1", "--ioengine=libaio"]
    command += ["--iodepth=64", "--time_based", "--runtime=4", "--output-format=json"]
    report: Any = json.loads(subprocess.check_output(command))
    return float(report["jobs"][0]["read"]["iops"])


def measure_reads(node: Node) -> None:
    seconds = node.options.read_seconds
    node.measure_rate("point-read", seconds)  # Loads the indexes.
    for workload in ("point-read", "range-read"):
        first_count, first_bytes = node.count_device_reads()
        first_cpu_seconds = node.read_cpu_seconds()
        rate = node.measure_rate(workload, seconds, "--scan-rows", 16)
        cpu_seconds = node.read_cpu_seconds() - first_cpu_seconds
        last_count, last_bytes = node.count_device_reads()
        read_count = last_count - first_count
        print(
            f"{workload}: {rate:.0f}/s, each with {1e6 * cpu_seconds / rate / seconds:.0f} µs "
            f"of CPU time and {read_count / rate / seconds:.2f} device reads "
            f"of {(last_bytes - first_bytes) / max(read_count, 1) / 1e3:.1f} kB"
        )
    print(f"fio: {measure_disk(node):.0f} reads/s")


def measure_overwrites(node: Node) -> None:
    seconds = node.options.overwrite_seconds
    first_bytes = node.count_written_bytes()
    max_table_bytes = 0
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rate = executor.submit(node.measure_rate, "read-modify-write", seconds)
        while not rate.done():
            max_table_bytes = max(max_table_bytes, node.count_table_bytes())
            time.sleep(1)
    value_bytes = rate.result() * seconds * node.options.value_bytes
    print(
        f"overwrite: {value_bytes / 1e9:.1f} GB, write amplification "
        f"{(node.count_written_bytes() - first_bytes) / value_bytes:.1f}, peak disk use "
        f"{max_table_bytes / node.options.gigabytes / 1e9:.2f} times the values"
    )


def measure_reclamation(node: Node) -> None:
    target_bytes = node.count_table_bytes() / 50
    node.run_in_each_tenant(r'clearrange "" \xff')
    start_time = time.monotonic()
    deadline = start_time + RECLAMATION_TIMEOUT_SECONDS
    while node.count_table_bytes() > target_bytes and time.monotonic() < deadline:
        time.sleep(1)
    seconds = time.monotonic() - start_time
    print(f"clear: {node.count_table_bytes() / 1e9:.2f} GB remain after {seconds:.0f} s")


STEPS = {
    "load": load_rows,
    "read": measure_reads,
    "overwrite": measure_overwrites,
    "clear": measure_reclamation,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", nargs="+", choices=list(STEPS))
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--cgroup", type=Path, required=True, help="a memory cgroup's directory")
    parser.add_argument("--cirruskv", default="build/bin/cirruskv")
    parser.add_argument("--base-port", type=int, default=4500)
    parser.add_argument("--gigabytes", type=float, default=40)
    parser.add_argument("--memory", default="400MiB")
    parser.add_argument("--value-bytes", type=int, default=1000)
    parser.add_argument("--read-seconds", type=float, default=6)
    parser.add_argument("--overwrite-seconds", type=float, default=60)
    node = Node(parser.parse_args())
    evict_tables(node)
    start_time = time.monotonic()
    with node.run_cluster():
        if "load" not in node.options.steps:
            node.run_in_each_tenant("get key")
            seconds = time.monotonic() - start_time
            print(f"restart: first reads of {len(node.list_tables())} tables after {seconds:.1f} s")
        for step in node.options.steps:
            STEPS[step](node)
        print(f"peak resident size: {node.read_peak_resident_mebibytes()} MiB")


if __name__ == "__main__":
    main()
