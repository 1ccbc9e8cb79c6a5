#!/usr/bin/env python3
"""Compares partial network faults with the complete isolation of the controller's machine.

Each machine is a network namespace on a private bridge, so this needs root and iproute2. Each run
starts a new cluster, applies one lasting fault under tenant-mix, and prints one line of JSON.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

BASE_PORT = 4500
CLIENT_MACHINE = 250
# The --roles of the nodes of each machine.
LAYOUTS = {
    "dedicated": [["stateless"]] * 3 + [["log"]] * 3 + [["storage"]] * 6,
    "logs-with-storage": [["stateless"]] * 3 + [["log", "storage"]] * 3 + [["storage"]] * 3,
    "shared": [["stateless", "log", "storage"]] * 4,
}


def get_host(machine: int) -> str:
    return f"198.18.0.{machine + 1}"


def get_machine(address: str) -> int:
    return int(address.split(":")[0].split(".")[-1]) - 1


def get_namespace(machine: int) -> str:
    return f"cirruskv-{os.getpid()}-{machine}"


def run_network_tool(machine: int, command: str) -> None:
    tool, *arguments = command.split()
    subprocess.run([tool, "-n", get_namespace(machine), *arguments], check=True)


class Cluster:
    def __init__(self, stack: ExitStack, program: Path, directory: Path, layout: str) -> None:
        self.stack, self.program, self.directory = stack, program, directory
        self.cluster_file = directory / "cirruskv.cluster"
        coordinators = ",".join(f"{get_host(machine)}:{BASE_PORT}" for machine in range(3))
        self.cluster_file.write_text(f"faults@{coordinators}\n")
        for machine in (CLIENT_MACHINE, *range(len(LAYOUTS[layout]))):
            self.add_machine(machine)
        for machine, nodes in enumerate(LAYOUTS[layout]):
            for port, roles in enumerate(nodes, BASE_PORT):
                name = f"m{machine}-{roles}"
                options = f"--listen {get_host(machine)}:{port} --zone m{machine} --roles {roles}"
                command = f"server --insecure --memory 512MiB --data-directory {name} {options}"
                self.start_command(command, name, machine)
        self.run_command("create")

    def add_machine(self, machine: int) -> None:
        namespace = get_namespace(machine)
        subprocess.run(["ip", "netns", "add", namespace], check=True)
        self.stack.callback(subprocess.run, ["ip", "netns", "delete", namespace])
        if machine == CLIENT_MACHINE:
            run_network_tool(machine, "ip link add name hub up type bridge")
        link = f"name port{machine} up master hub type veth peer name eth0 netns {namespace}"
        run_network_tool(CLIENT_MACHINE, f"ip link add {link}")
        run_network_tool(machine, f"ip address add {get_host(machine)}/24 dev eth0")
        for device in ("eth0", "lo"):
            run_network_tool(machine, f"ip link set {device} up")
        # Linux's default congestion control, which fills the queue of a slow link.
        run_network_tool(machine, "ip route replace 198.18.0.0/24 dev eth0 congctl cubic")

    def start_command(
        self, command: str, log_name: str = "client", machine: int = CLIENT_MACHINE
    ) -> subprocess.Popen[bytes]:
        with (self.directory / f"{log_name}.log").open("a") as log:
            process = subprocess.Popen(
                ["ip", "netns", "exec", get_namespace(machine), self.program, *command.split()],
                cwd=self.directory,
                env=os.environ | {"FDB_CLUSTER_FILE": str(self.cluster_file)},
                stdout=subprocess.PIPE,
                stderr=log,
            )
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def run_command(self, command: str) -> bytes:
        return self.start_command(command).communicate(timeout=120)[0]

    def get_status(self) -> Any:
        return json.loads(self.run_command("status --json"))


def drop_traffic(undo: ExitStack, machine: int, peers: set[int]) -> None:
    """Drops packets silently, by resolving each peer to an unused hardware address."""
    for peer in peers - {machine}:
        for sender, receiver in ((machine, peer), (peer, machine)):
            entry = f"{get_host(receiver)} dev eth0"
            run_network_tool(sender, f"ip neighbor replace {entry} lladdr 02:00:00:00:00:01")
            undo.callback(run_network_tool, sender, f"ip neighbor delete {entry}")


def isolate_machine(undo: ExitStack, machine: int, _status: Any) -> None:
    run_network_tool(CLIENT_MACHINE, f"ip link set port{machine} nomaster")
    undo.callback(run_network_tool, CLIENT_MACHINE, f"ip link set port{machine} master hub")


def cut_off_team(undo: ExitStack, machine: int, status: Any) -> None:
    teams = [{get_machine(node["address"]) for node in team["members"]} for team in status["teams"]]
    drop_traffic(undo, machine, min(teams, key=lambda team: machine in team))


def cut_proxy_from_log(undo: ExitStack, machine: int, status: Any) -> None:
    """Leaves the links of the controller's `machine` intact, unless the proxy runs there."""

    def find_machines(role: str) -> set[int]:
        return {get_machine(node["address"]) for node in status["nodes"] if role in node["roles"]}

    proxy = min(find_machines("commit_proxy"))
    drop_traffic(undo, proxy, {min(find_machines("log") - {machine, proxy})})


def throttle_link(undo: ExitStack, machine: int, _status: Any) -> None:
    for owner, device in ((machine, "eth0"), (CLIENT_MACHINE, f"port{machine}")):
        limit = "tbf rate 4mbit burst 16k limit 1500k"
        run_network_tool(owner, f"tc qdisc add dev {device} root {limit}")
        undo.callback(run_network_tool, owner, f"tc qdisc delete dev {device} root")


FAULTS: dict[str, Callable[[ExitStack, int, Any], None]] = {
    "isolation": isolate_machine,
    "team-partition": cut_off_team,
    "role-partition": cut_proxy_from_log,
    "slow-link": throttle_link,
}


def measure_fault(cluster: Cluster, fault: str, rate: int, seconds: int) -> dict[str, Any]:
    dataset = "bench --json --quiet --tenants 40 --keys 20000 --processes 1 --seed 1"
    cluster.run_command(f"{dataset} --load-only")
    while not cluster.get_status()["fully_replicated"]:
        time.sleep(0.5)
    load = f"--skip-load --no-server-cpu --rate {rate} --warmup 1 --duration {seconds + 5}"
    bench = cluster.start_command(f"{dataset} {load}")
    time.sleep(5)
    status = cluster.get_status()
    machine = get_machine(status["controller"])
    with ExitStack() as undo:
        fault_time = time.time()
        FAULTS[fault](undo, machine, status)
        time.sleep(seconds / 2)
        # Causes a recovery while the fault lasts.
        cluster.start_command("configure --resolvers 2")
        time.sleep(seconds / 2)
    report = json.loads(bench.communicate(timeout=300)[0])
    return {
        **{
            name: report[name] for name in ("max_latency_ms", "longest_commit_gap_ms", "violations")
        },
        "machine": machine,
        "fault_unix_time": round(fault_time, 2),
        "load_average": round(os.getloadavg()[0]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/bin/cirruskv"))
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--rate", type=int, default=5000, help="Transactions per second")
    parser.add_argument("--seconds", type=int, default=16, help="The duration of each fault")
    parser.add_argument("--log-directory", type=Path, help="Receives the logs of each run")
    arguments = parser.parse_args()
    for layout in arguments.layouts:
        for fault in arguments.faults:
            with ExitStack() as stack:
                directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
                cluster = Cluster(stack, arguments.program.resolve(), directory, layout)
                result = measure_fault(cluster, fault, arguments.rate, arguments.seconds)
                print(json.dumps({"layout": layout, "fault": fault, **result}), flush=True)
                for log in directory.glob("*.log") if arguments.log_directory else ():
                    copy = arguments.log_directory / f"{layout}-{fault}" / log.name
                    copy.parent.mkdir(parents=True, exist_ok=True)
                    copy.write_bytes(log.read_bytes())


if __name__ == "__main__":
    main()
