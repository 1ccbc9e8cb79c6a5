#!/usr/bin/env python3
"""Measures a backup beside tenant-mix, and its restores, on local clusters.

Prints one line of JSON for each run. It needs strace, to count the bytes that a restore reads.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]


class Cluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program = program
        self.environment = os.environ | {"FDB_CLUSTER_FILE": str(directory / "cirruskv.cluster")}

    def spawn(self, *arguments: object, wrapper: tuple[str, ...] = ()) -> subprocess.Popen[str]:
        command = [*wrapper, str(self.program), *map(str, arguments)]
        return subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE, text=True)

    def run(self, *arguments: object, wrapper: tuple[str, ...] = ()) -> str:
        return read_output(self.spawn(*arguments, wrapper=wrapper))


def read_output(process: subprocess.Popen[str]) -> str:
    output = process.communicate()[0]
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, process.args)
    return output


def print_record(**fields: Any) -> None:
    print(json.dumps(fields | {"load_average": round(os.getloadavg()[0])}), flush=True)


@contextmanager
def start_cluster(
    options: argparse.Namespace, directory: Path, storage_node_count: int
) -> Iterator[Cluster]:
    cluster = Cluster(options.program, directory)
    try:
        layout = ("--base-port", options.base_port, "--storage-nodes", storage_node_count)
        cluster.run("local", "start", "--directory", directory, *layout)
        yield cluster
    finally:
        cluster.run("local", "stop", "--directory", directory)
        shutil.rmtree(directory)


def measure_load(options: argparse.Namespace, cluster: Cluster, has_backup: bool) -> None:
    workload = ("--keys", options.keys, "--seed", 1, "--skip-load", "--no-audit")
    pacing = ("--rate", options.rate, "--warmup", 5, "--duration", options.duration)
    bench = cluster.spawn("bench", *workload, *pacing, "--processes", 1, "--json", "--quiet")
    lags = []
    # Both kinds of run pay for the status requests.
    deadline = time.monotonic() + options.duration + 5
    while time.monotonic() < deadline:
        lags.append(json.loads(cluster.run("backup", "status", "--json"))["lag_seconds"] or 0)
        time.sleep(0.37)
    print_record(
        has_backup=has_backup, max_lag_seconds=max(lags), report=json.loads(read_output(bench))
    )


def measure_tenant_restores(cluster: Cluster, store: Path) -> None:
    tenants = json.loads(cluster.run("tenant", "list", "--json", "--sizes"))
    tenants.sort(key=lambda tenant: -tenant["stored_bytes"])
    trace = store.with_name("trace")
    for rank in (0, 10, 100, 2000):
        wrapper = ("strace", "-ff", "-y", "-s0", "-e", "trace=pread64", "-o", str(trace))
        names = ("--tenant", tenants[rank]["name"], "--as", f"copy-{rank}")
        output = cluster.run("restore", f"file://{store}", *names, wrapper=wrapper)
        read_bytes = {"manifests": 0, "catalog": 0, "pages": 0, "mutations": 0}
        for path in store.parent.glob("trace.*"):
            for kind, size in re.findall(rf"({'|'.join(read_bytes)}).*= (\d+)", path.read_text()):
                read_bytes[kind] += int(size)
            path.unlink()
        print_record(
            rank=rank,
            stored_bytes=tenants[rank]["stored_bytes"],
            read_bytes=read_bytes,
            output=output.strip(),
        )


def measure_whole_restore(cluster: Cluster, store: Path, storage_node_count: int) -> None:
    start_time = time.monotonic()
    restore = cluster.spawn("restore", f"file://{store}")
    usage = os.wait4(restore.pid, 0)[2]
    seconds = time.monotonic() - start_time
    print_record(
        storage_node_count=storage_node_count,
        seconds=seconds,
        command_cpu_seconds=usage.ru_utime + usage.ru_stime,
        command_peak_bytes=1024 * usage.ru_maxrss,
        output=read_output(restore).strip(),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/bin/cirruskv")
    parser.add_argument("--base-port", type=int, default=4600)
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--rate", type=int, default=5000)
    parser.add_argument("--duration", type=int, default=20)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory, store = Path(name) / "cluster", Path(name) / "store"
        with start_cluster(options, directory, 3) as cluster:
            cluster.run("bench", "--keys", options.keys, "--seed", 1, "--load-only", "--quiet")
            for _ in range(3):
                measure_load(options, cluster, has_backup=False)
                shutil.rmtree(store, ignore_errors=True)
                cluster.run("backup", "start", f"file://{store}")
                measure_load(options, cluster, has_backup=True)
                cluster.run("backup", "stop")
            print_record(store_bytes=sum(path.stat().st_size for path in store.rglob("*")))
            measure_tenant_restores(cluster, store)
        for storage_node_count in (3, 6) * 3:
            with start_cluster(options, directory, storage_node_count) as cluster:
                measure_whole_restore(cluster, store, storage_node_count)


if __name__ == "__main__":
    main()
