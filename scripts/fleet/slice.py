#!/usr/bin/env python3
"""Runs the slice: tenant-mix with TLS and default settings on separate machines.

`run` performs every step on every host through a remote shell, and prints the report. The other
commands perform one step on one machine. All machines need this tree, built, at the same path.
"""

import argparse
import json
import os
import shlex
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from machine_usage import measure_usage

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
MACHINE_KINDS = ("storage", "log", "stateless", "client")
COORDINATOR_COUNT = 3
CLIENT_START_SECONDS = 30
SETTLED_SECONDS = 30


@dataclass
class Machine:
    """One host of the slice, and its part in each step."""

    options: argparse.Namespace
    index: int

    def get_host(self) -> str:
        return str(self.options.hosts[self.index])

    def get_kind(self) -> str:
        return list_machine_kinds(self.options)[self.index]

    def get_client_index(self) -> int:
        """Is negative on a server."""
        return self.index - list_machine_kinds(self.options).index("client")

    def get_data_root(self) -> Path:
        return Path(self.options.data_root, self.get_host())

    def get_output_directory(self) -> Path:
        directory = Path(self.options.output_directory, self.options.label, self.get_host())
        directory.mkdir(parents=True, exist_ok=True)
        return directory

    def find_process_ids(self, subdirectory_prefix: str) -> list[int]:
        pattern = f"{self.get_data_root()}/{subdirectory_prefix}"
        result = subprocess.run(["pgrep", "--full", pattern], stdout=subprocess.PIPE, check=False)
        return [int(line) for line in result.stdout.split()]

    def start_servers(self) -> None:
        options, kind = self.options, self.get_kind()
        if kind == "client":
            return
        node_count = options.storage_nodes_per_machine if kind == "storage" else 1
        server_options = ["--credential", options.secrets / "node.pem"]
        if kind == "storage":
            server_options += ["--memory", f"{options.memory_mib}MiB"]
            if options.page_cache_mib > 0:
                free_mib = node_count * (options.memory_mib + options.page_cache_mib)
                run_script("reserve_memory.py", free_mib, self.get_data_root() / "reservation")
        run_script(
            "start-nodes.sh",
            os.environ["FDB_CLUSTER_FILE"],
            self.get_host(),
            compute_first_port(options, self.index),
            self.get_data_root(),
            self.get_output_directory(),
            *[kind] * node_count,
            "--",
            *server_options,
        )

    def create_cluster(self) -> None:
        if self.get_client_index() == 0:
            run_cirruskv("create", "--timeout", 60)

    def load_data(self) -> None:
        if self.get_kind() == "client":
            partition = f"{self.get_client_index()}/{self.options.layout[-1]}"
            run_cirruskv("bench", "--load-only", "--partition", partition, *self.options.bench)

    def wait_until_settled(self) -> None:
        """Returns once the cluster has been fully replicated, with no shard move, for a while."""
        unsettled_time = time.monotonic()
        while self.get_client_index() == 0 and time.monotonic() < unsettled_time + SETTLED_SECONDS:
            time.sleep(1)
            command = [os.environ["CIRRUSKV"], "status", "--json"]
            status = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
            if not status["fully_replicated"] or any(
                team["incoming_shard_count"] for team in status["teams"]
            ):
                unsettled_time = time.monotonic()

    def measure_load(self) -> None:
        options = self.options
        if self.get_kind() != "client":
            time.sleep(max(0, options.start_at + options.warmup - time.time()))
            process_ids = self.find_process_ids("node-")
            usage = measure_usage(process_ids, options.interface, options.duration)
            usage_path = self.get_output_directory() / "usage.json"
            usage_path.write_text(json.dumps({"kind": self.get_kind(), "rates": usage}))
            return
        process_count = options.processes_per_machine * options.layout[-1]
        run_script(
            "start-load.sh",
            self.get_output_directory(),
            self.get_client_index() * options.processes_per_machine,
            options.processes_per_machine,
            process_count,
            *["--library", options.library or options.build_directory / "lib/libfdb_c.so"],
            *["--start-at", options.start_at, "--warmup", options.warmup],
            *["--duration", options.duration, "--clients", options.clients],
            *(["--rate", options.rate / process_count] if options.rate else []),
            *options.bench,
        )

    def stop_servers(self) -> None:
        for process_id in self.find_process_ids(""):
            os.kill(process_id, signal.SIGKILL)


STEPS = {
    "start": Machine.start_servers,
    "create": Machine.create_cluster,
    "load": Machine.load_data,
    "settle": Machine.wait_until_settled,
    "measure": Machine.measure_load,
    "stop": Machine.stop_servers,
}


def list_machine_kinds(options: argparse.Namespace) -> list[str]:
    counts = zip(MACHINE_KINDS, options.layout, strict=True)
    return [kind for kind, count in counts for _ in range(count)]


def compute_first_port(options: argparse.Namespace, index: int) -> int:
    """Ports differ between hosts, so that several hosts may be addresses of one machine."""
    return int(options.base_port + index * options.storage_nodes_per_machine)


def run_script(name: str, *arguments: object) -> None:
    subprocess.run([SCRIPT_DIRECTORY / name, *map(str, arguments)], check=True)


def run_cirruskv(*arguments: object) -> None:
    subprocess.run([os.environ["CIRRUSKV"], *map(str, arguments)], check=True)


def write_secrets(options: argparse.Namespace) -> None:
    first_index = list_machine_kinds(options).index("log")
    coordinators = ",".join(
        f"{options.hosts[index]}:{compute_first_port(options, index)}"
        for index in range(first_index, first_index + COORDINATOR_COUNT)
    )
    run_cirruskv("init", "--directory", options.secrets, "--coordinators", coordinators)


def copy_directory(options: argparse.Namespace, source: str, destination: str) -> None:
    command = ["rsync", "--archive", "--mkpath", "--rsh", options.remote_shell]
    subprocess.run([*command, f"{source}/", f"{destination}/"], check=True)


def run_step(options: argparse.Namespace, step: str, *arguments: object) -> None:
    shared_arguments = [argument for argument in sys.argv[1:] if argument != "run"]
    command = [str(Path(__file__).resolve()), step, *shared_arguments, *map(str, arguments)]
    processes = [
        subprocess.Popen(
            [*shlex.split(options.remote_shell), host, shlex.join([*command, "--host", host])]
        )
        for host in options.hosts
    ]
    exit_codes = [process.wait() for process in processes]
    if any(exit_codes):
        sys.exit(f"step {step} exited with {exit_codes} on --hosts")


def run_all_steps(options: argparse.Namespace) -> None:
    write_secrets(options)
    for host in options.hosts:
        copy_directory(options, options.secrets, f"{host}:{options.secrets}")
    rates = {"open-loop": options.rate, "peak": 0}
    try:
        for step in ("start", "create", "load", "settle"):
            run_step(options, step)
        for label, rate in rates.items():
            start_time = time.time() + CLIENT_START_SECONDS
            run_step(options, "measure", "--label", label, "--rate", rate, "--start-at", start_time)
    finally:
        run_step(options, "stop")
    for host in options.hosts:
        copy_directory(options, f"{host}:{options.output_directory}", options.output_directory)
    for label in rates:
        run_script("../../benchmarks/report_slice.py", options.output_directory / label)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("command", choices=["run", "init", *STEPS])
    add("--hosts", required=True, type=lambda text: text.split(","), help="in --layout order")
    add("--host", help="this machine, for a single step")
    add("--layout", type=int, nargs=4, default=[10, 5, 6, 8], metavar=MACHINE_KINDS, help="hosts")
    add("--remote-shell", default="ssh", help="takes a host and a command line")
    add("--build-directory", type=Path, default=SCRIPT_DIRECTORY.parents[1] / "build")
    add("--library", type=Path, help="another libfdb_c.so for the clients")
    add("--secrets", type=Path, default="/var/tmp/slice/secrets", help="written by init")
    add("--data-root", type=Path, default="/var/tmp/slice/data", help="must be empty at first")
    add("--output-directory", type=Path, default="/var/tmp/slice/output", help="logs and reports")
    add("--label", default="servers", help="the subdirectory of --output-directory")
    add("--interface", default="eth0", help="the network interface whose packets are counted")
    add("--base-port", type=int, default=7000, help="the first port of the first host")
    add("--storage-nodes-per-machine", type=int, default=3, help="processes")
    add("--memory-mib", type=int, default=256, help="the --memory of each storage node")
    add("--page-cache-mib", type=int, default=64, help="for each storage node; 0 is unlimited")
    add("--processes-per-machine", type=int, default=25, help="client processes")
    add("--clients", type=int, default=32, help="concurrent transactions in each process")
    add("--rate", type=float, default=25_000, help="transactions/s in all; 0 is a closed loop")
    add("--start-at", type=float, help="the Unix time at which the warm-up begins")
    add("--warmup", type=float, default=30, help="seconds")
    add("--duration", type=float, default=60, help="seconds")
    add("--bench", type=shlex.split, default="--keys 50000000", help="options of cirruskv bench")
    options = parser.parse_args()
    if sum(options.layout) != len(options.hosts):
        parser.error(f"--layout needs {sum(options.layout)} hosts, not {len(options.hosts)}")
    if options.command in STEPS and options.host not in options.hosts:
        parser.error(f"--host {options.host} is not in --hosts")
    if options.command == "measure" and options.start_at is None:
        parser.error("measure needs --start-at")
    return options


def main() -> None:
    options = parse_options()
    os.environ["CIRRUSKV"] = str(options.build_directory / "bin/cirruskv")
    os.environ["FDB_CLUSTER_FILE"] = str(options.secrets / "cirruskv.cluster")
    os.environ["CIRRUSKV_CREDENTIAL"] = str(options.secrets / "administrator.pem")
    if options.command == "run":
        run_all_steps(options)
    elif options.command == "init":
        write_secrets(options)
    else:
        STEPS[options.command](Machine(options, options.hosts.index(options.host)))


if __name__ == "__main__":
    main()
