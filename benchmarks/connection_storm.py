#!/usr/bin/env python3
"""Connects many TLS clients to a new local cluster at once, and then kills the controller.

With --restart, it stops and starts the whole cluster instead.

Each client is a database handle that increments and checks a counter of its own. Each process of
handles is a tenant. A further, quiet tenant connects beforehand and commits every 75 ms. The
report is JSON, and the exit status says whether the targets were met.
"""

import argparse
import json
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from connection_storm_clients import RESTART_MESSAGE, Statistics, run_clients

REPOSITORY = Path(__file__).resolve().parents[1]
TARGET_LATENCY_SECONDS = 2
TARGET_RESTART_SECONDS = 15
OUTAGE_SECONDS = 3
PROGRESS_SECONDS = 2


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, cleanup: ExitStack) -> None:
        self.arguments = arguments
        self.cleanup = cleanup
        self.directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.pipes: list[Connection] = []  # The first is that of the quiet tenant.
        self.election_count = 0

    def get_environment(self, credential_name: str) -> dict[str, str]:
        return {
            "FDB_CLUSTER_FILE": str(self.directory / "cirruskv.cluster"),
            "CIRRUSKV_CREDENTIAL": str(self.directory / f"{credential_name}.pem"),
        }

    def run_command(self, *arguments: object) -> str:
        command = [
            str(part) for part in (self.arguments.build_directory / "bin/cirruskv", *arguments)
        ]
        environment = os.environ | self.get_environment("administrator")
        return subprocess.check_output(command, env=environment, text=True)

    def list_layout_arguments(self) -> tuple[object, ...]:
        proxy_count = self.arguments.proxies
        proxies = ("--commit-proxies", proxy_count, "--read-version-proxies", proxy_count)
        return ("--stateless-nodes", 2 * proxy_count + 4, *proxies)

    def start_cluster(self, tenants: list[str]) -> None:
        location = ("--directory", self.directory)
        self.cleanup.callback(self.run_command, "local", "stop", *location)
        nodes = ("--base-port", self.arguments.base_port, *self.list_layout_arguments())
        self.run_command("local", "start", "--tls", *location, *nodes)
        self.run_command("tenant", "create", *tenants)
        authority = ("--authority", self.directory / "authority.pem")
        for tenant in tenants:
            output = ("--output", self.directory / f"{tenant}.pem")
            self.run_command("credential", "issue", *authority, "--tenant", tenant, *output)

    def start_process(self, tenant: str, handle_count: int, interval_seconds: float) -> Connection:
        pipe, child_pipe = multiprocessing.Pipe()
        library_path = self.arguments.build_directory / "lib/libfdb_c.so"
        environment = self.get_environment(tenant)
        arguments = (child_pipe, library_path, environment, handle_count, interval_seconds)
        process = multiprocessing.get_context("spawn").Process(target=run_clients, args=arguments)
        process.start()
        child_pipe.close()
        self.cleanup.callback(process.kill)
        return pipe

    def start_clients(self, tenants: list[str], handle_count: int, interval_seconds: float) -> None:
        pipes = [self.start_process(tenant, handle_count, interval_seconds) for tenant in tenants]
        for pipe in pipes:
            pipe.recv()
        for pipe in pipes:
            pipe.send(None)
        self.pipes += pipes

    def collect_statistics(self, message: str | None = None) -> list[Statistics]:
        for pipe in self.pipes:
            pipe.send(message)
        return [pipe.recv() for pipe in self.pipes]

    def count_events(self, event: str) -> int:
        return sum(path.read_text().count(f'"{event}"') for path in self.directory.glob("*.log"))

    def measure_phase(self, client_count: int, min_seconds: float) -> dict[str, Any]:
        """Lasts until the quiet tenant and `client_count` other clients have committed."""
        start_time = time.monotonic()
        samples = []
        connected_counts = {}
        while True:
            time.sleep(0.25)
            samples.append(self.collect_statistics())
            connected_count = sum(entry.connected_count for entry in samples[-1]) - 1
            seconds = time.monotonic() - start_time
            connected_counts[int(seconds) // PROGRESS_SECONDS] = connected_count
            is_complete = connected_count == client_count
            if seconds >= (min_seconds if is_complete else self.arguments.timeout):
                break
        new_election_count = self.count_events("controller_elected") - self.election_count
        self.election_count += new_election_count
        entries = [entry for sample in samples for entry in sample]
        return {
            "seconds": round(seconds, 1),
            "connected_clients": connected_count,
            "connected_clients_by_period": " ".join(map(str, connected_counts.values())),
            "commits": sum(entry.commit_count for sample in samples for entry in sample[1:]),
            "elections": new_election_count,
            "quiet_max_latency_seconds": round(
                max(sample[0].max_latency_seconds for sample in samples), 3
            ),
            "max_latency_seconds": round(max(entry.max_latency_seconds for entry in entries), 3),
            "load_average": round(os.getloadavg()[0]),
        }

    def measure_restart(self, client_count: int) -> dict[str, Any]:
        """The phase begins with the start of the nodes."""
        location = ("--directory", self.directory)
        self.run_command("local", "stop", *location)
        time.sleep(OUTAGE_SECONDS)
        self.collect_statistics(RESTART_MESSAGE)
        with ThreadPoolExecutor() as executor:
            start = executor.submit(self.run_command, "local", "start", *location)
            phase = self.measure_phase(client_count, 0)
            start.result()
        return phase

    def measure_phases(self) -> dict[str, Any]:
        arguments = self.arguments
        tenants = [f"tenant-{index}" for index in range(arguments.processes)]
        cores = sorted(os.sched_getaffinity(0))
        split_index = len(cores) // 2 if arguments.separate_cores else None
        os.sched_setaffinity(0, cores[:split_index])
        self.start_cluster(["quiet", *tenants])
        os.sched_setaffinity(0, cores[split_index:])
        self.start_clients(["quiet"], 1, 0)
        self.measure_phase(0, 5)  # The controller may still improve the placement of roles.

        self.start_clients(tenants, arguments.handles, arguments.interval)
        client_count = arguments.processes * arguments.handles
        storm = self.measure_phase(client_count, 0)

        if storm["connected_clients"] < client_count:
            return {"storm": storm}
        if arguments.restart:
            os.sched_setaffinity(0, cores[:split_index])
            return {"storm": storm, "restart": self.measure_restart(client_count)}
        nodes = json.loads(self.run_command("status", "--json"))["nodes"]
        controller = next(node for node in nodes if "controller" in node["roles"])
        os.kill(controller["pid"], signal.SIGKILL)
        return {"storm": storm, "failover": self.measure_phase(client_count, arguments.duration)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "build")
    parser.add_argument("--base-port", type=int, default=4500)
    parser.add_argument("--proxies", type=int, default=4, help="of each kind")
    parser.add_argument("--processes", type=int, default=20)
    parser.add_argument("--handles", type=int, default=1000, help="in each process")
    parser.add_argument(
        "--interval", type=float, default=2, help="mean seconds between a handle's transactions"
    )
    parser.add_argument("--duration", type=float, default=15, help="seconds after the kill")
    parser.add_argument(
        "--separate-cores",
        action="store_true",
        help="give the servers and the clients half of the cores each",
    )
    parser.add_argument("--timeout", type=float, default=60, help="seconds for all to connect")
    parser.add_argument("--restart", action="store_true", help="restart instead of the kill")
    arguments = parser.parse_args()

    with ExitStack() as cleanup:
        report = Benchmark(arguments, cleanup).measure_phases()
    print(json.dumps(report, indent=2))
    if "restart" in report:
        return 0 if report["restart"]["seconds"] <= TARGET_RESTART_SECONDS else 1
    is_success = [phase["elections"] for phase in report.values()] == [0, 1] and all(
        phase["connected_clients"] == arguments.processes * arguments.handles
        and phase["max_latency_seconds"] <= TARGET_LATENCY_SECONDS
        for phase in report.values()
    )
    return 0 if is_success else 1


if __name__ == "__main__":
    sys.exit(main())
