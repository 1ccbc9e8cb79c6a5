"""Replaces every machine of a cluster while a checked workload runs."""

import json
import os
import shutil
import signal
import subprocess
import sys

import pytest
from harness import (
    BUILD_DIRECTORY,
    UNTIL_INTERRUPTED,
    find_free_ports,
    finish_bench,
    make_command,
    run_cirruskv,
    wait_for_measured_commits,
    wait_until,
)

MACHINE_COUNT = 4
MACHINE_ROLES = (("stateless", "log"), ("storage",))
WORKLOAD = ("--tenants", 100, "--keys", 50_000, "--rate", 1000, "--processes", 1)


class Fleet:
    """Machines of two server processes each, which share a zone and a cluster file."""

    def __init__(self, directory):
        self.directory = directory
        self.base_port = find_free_ports(2 * MACHINE_COUNT * len(MACHINE_ROLES))
        self.servers = {}
        coordinators = ",".join(self.get_address(machine, 0) for machine in range(3))
        self.first_cluster_file = directory / "first.cluster"
        self.first_cluster_file.write_text(f"replacement@{coordinators}\n")

    def get_address(self, machine, index):
        return f"127.0.0.1:{self.base_port + machine * len(MACHINE_ROLES) + index}"

    def get_cluster_file(self):
        """Returns the file that the oldest running machine keeps current."""
        if not self.servers:
            return self.first_cluster_file
        return self.directory / f"machine-{min(self.servers)}" / "cirruskv.cluster"

    def start_machine(self, machine):
        root = self.directory / f"machine-{machine}"
        root.mkdir()
        shutil.copy(self.get_cluster_file(), root / "cirruskv.cluster")
        self.servers[machine] = []
        for index, roles in enumerate(MACHINE_ROLES):
            command = make_command(
                *("server", "--cluster-file", root / "cirruskv.cluster", "--roles", *roles),
                *("--listen", self.get_address(machine, index), "--zone", root.name),
                *("--data-directory", root / f"node-{index}"),
            )
            with open(self.directory / f"{root.name}-{index}.log", "w") as log:
                self.servers[machine].append(subprocess.Popen(command, stderr=log))

    def destroy_machine(self, machine):
        servers = self.servers.pop(machine)
        for server in servers:
            server.kill()
        for server in servers:
            server.wait()
        shutil.rmtree(self.directory / f"machine-{machine}")

    def run(self, *arguments, **options):
        environment = os.environ | {"FDB_CLUSTER_FILE": str(self.get_cluster_file())}
        return run_cirruskv(*arguments, env=environment, **options)

    def wait_until_healthy(self):
        def is_healthy():
            status = json.loads(self.run("status", "--json", check=False).stdout)
            live_count = sum(node["alive"] for node in status["nodes"])
            is_complete = live_count == len(self.servers) * len(MACHINE_ROLES)
            return status["available"] and status["fully_replicated"] and is_complete

        wait_until(is_healthy, "a fully replicated cluster with every node")


@pytest.fixture
def fleet(tmp_path):
    fleet = Fleet(tmp_path)
    try:
        for machine in range(MACHINE_COUNT):
            fleet.start_machine(machine)
        fleet.run("create")
        fleet.wait_until_healthy()
        yield fleet
    finally:
        for machine in list(fleet.servers):
            fleet.destroy_machine(machine)


def test_every_machine_is_replaced_under_load(fleet):
    """The first machine is destroyed without notice; the others are drained first."""
    # The client's cluster file names only machines that are gone in the end.
    command = make_command(
        "bench", "--cluster-file", fleet.first_cluster_file, *UNTIL_INTERRUPTED, *WORKLOAD
    )
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    try:
        wait_for_measured_commits(bench)
        for machine in range(MACHINE_COUNT):
            fleet.start_machine(MACHINE_COUNT + machine)
            fleet.wait_until_healthy()
            if machine == 0:
                fleet.destroy_machine(machine)
            fleet.run("drain", "--zone", f"machine-{machine}", "--timeout", 120)
            if machine != 0:
                fleet.destroy_machine(machine)
        fleet.wait_until_healthy()
        report = finish_bench(bench, timeout_seconds=120)
    finally:
        bench.kill()

    assert report["longest_commit_gap_ms"] < 5000
    assert "All replicas agree" in fleet.run("verify").stdout


def read_coordinators(cluster_file):
    return set(cluster_file.read_text().strip().partition("@")[2].split(","))


def test_commands_write_new_coordinators_to_their_cluster_file(small_cluster, tmp_path):
    operator_file = tmp_path / "operator.cluster"
    old_content = small_cluster.cluster_file.read_text()
    old_addresses = read_coordinators(small_cluster.cluster_file)
    old_names = small_cluster.get_node_names()
    small_cluster.start("--combined-nodes", 6)
    wait_until(lambda: len(read_coordinators(small_cluster.cluster_file)) == 5, "5 coordinators")
    small_cluster.wait_until_healthy()
    for command in ("status", "configure", "tenant list", "shell --execute tenants"):
        operator_file.write_text(old_content)
        small_cluster.run(*command.split(), "-C", operator_file)
        assert len(read_coordinators(operator_file)) == 5, command

    operator_file.write_text(old_content)
    small_cluster.run("drain", *old_addresses, "-C", operator_file, "--timeout", 120)
    small_cluster.kill_nodes(*old_names)
    assert not read_coordinators(operator_file) & old_addresses
    assert small_cluster.run("tenant", "list", "-C", operator_file).stdout == "default\n"
    assert list(tmp_path.glob("operator.cluster*")) == [operator_file]


def test_commands_keep_the_cluster_file_of_a_later_history(small_cluster, tmp_path):
    """The file names one coordinator of a cluster that may have been restored, and two others."""
    small_cluster.wait_until_healthy()
    small_cluster.kill_nodes(*small_cluster.get_node_names())
    small_cluster.start()
    small_cluster.wait_until_healthy()
    cluster_id = small_cluster.cluster_file.read_text().partition("@")[0]
    last_port = small_cluster.base_port + small_cluster.PORT_COUNT - 1
    addresses = [min(read_coordinators(small_cluster.cluster_file))]
    addresses += [f"127.0.0.1:{port}" for port in (last_port - 1, last_port)]
    later_file = tmp_path / "later.cluster"
    later_file.write_text(f"{cluster_id}@{','.join(addresses)}\n")
    for command in ("status", "configure"):
        small_cluster.run(command, "-C", later_file)
        assert read_coordinators(later_file) == set(addresses), command


PAUSED_CLIENT = """
import sys, fdb
fdb.api_version(730)
database = fdb.open(sys.argv[1])
database[b"key"] = b"before"
print("committed", flush=True)
input()
print(database[b"key"].decode())
database[b"key"] = b"after"
"""


def test_client_that_missed_the_replacement_reloads_its_cluster_file(small_cluster, tmp_path):
    client_file = shutil.copy(small_cluster.cluster_file, tmp_path / "client.cluster")
    client = subprocess.Popen(
        [sys.executable, "-c", PAUSED_CLIENT, client_file],
        env=os.environ | {"LD_LIBRARY_PATH": str(BUILD_DIRECTORY / "lib")},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        assert client.stdout.readline() == "committed\n"
        client.send_signal(signal.SIGSTOP)
        # The restart closes the client's connections, whose buffers would receive the new views.
        old_names = small_cluster.get_node_names()
        small_cluster.kill_nodes(*old_names)
        small_cluster.start("--combined-nodes", 6)
        nodes = small_cluster.wait_until_healthy()["nodes"]
        small_cluster.run(
            "drain", *(node["address"] for node in nodes if node["zone"] in old_names)
        )
        small_cluster.kill_nodes(*old_names)
        small_cluster.wait_until_healthy()
        shutil.copy(small_cluster.cluster_file, client_file)
        client.send_signal(signal.SIGCONT)
        assert client.communicate("\n", timeout=60)[0] == "before\n"
    finally:
        client.kill()
    assert "after" in small_cluster.run("shell", "-e", "get key").stdout
