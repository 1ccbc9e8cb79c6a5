"""Runs queue_client.cpp, and measures the CPU time, disk use and metrics of nodes."""

import os
import re
import subprocess
from pathlib import Path

from harness import BASE_PORT, BUILD_DIRECTORY, SOURCE_DIRECTORY, Cluster, Process

IS_CONTROL = os.environ.get("CONTROL") == "1"


def build_cpp_client(cluster: Cluster, name: str) -> Path:
    """Compiles `<name>.cpp` once, and returns the path of the executable."""
    program = cluster.directory / name
    if not program.exists():
        cache = (BUILD_DIRECTORY / "CMakeCache.txt").read_text()
        (repository,) = re.findall(r"^CMAKE_HOME_DIRECTORY:INTERNAL=(.*)$", cache, re.MULTILINE)
        flags = ["-std=c++20", "-O2", "-pthread", f"-I{repository}/include"]
        flags += [f"-L{BUILD_DIRECTORY}/lib", "-lfdb_c"]
        source = SOURCE_DIRECTORY / f"{name}.cpp"
        subprocess.run(["c++", source, *flags, "-o", program], check=True)
    return program


def start_queue_client(cluster: Cluster, mode: str, tenant_name: str, **options: int) -> Process:
    program = build_cpp_client(cluster, "queue_client")
    arguments = [f"{name}={int(value)}" for name, value in options.items()]
    return cluster.start_process(program, mode, tenant_name, *arguments, stdout=subprocess.PIPE)


def wait_for_queue_client(process: Process) -> int:
    """Returns the number of committed transactions."""
    output, _ = process.communicate(timeout=200)
    if process.returncode != 0:
        raise RuntimeError(f"{process.args!r}: expected exit code 0, got {process.returncode}")
    return int(output)


def run_queue_client(cluster: Cluster, mode: str, tenant_name: str, **options: int) -> int:
    return wait_for_queue_client(start_queue_client(cluster, mode, tenant_name, **options))


def get_event_loop_seconds(cluster: Cluster, index: int) -> float:
    """Returns the CPU time of the main thread of node `index`."""
    return int(Path(f"/proc/{cluster.nodes[index].pid}/schedstat").read_text().split()[0]) / 1e9


def get_metric_by_node(cluster: Cluster, name: str) -> dict[int, float]:
    values = {
        int(node["address"].rpartition(":")[2]) - BASE_PORT: role[name]
        for node in cluster.get_status().get("nodes", [])
        for role in node.get("metrics", [])
        if name in role
    }
    if not values:
        raise RuntimeError(f"`status --json` has no metric with name={name!r}")
    return values


def sum_metric(cluster: Cluster, name: str) -> float:
    return sum(get_metric_by_node(cluster, name).values())
