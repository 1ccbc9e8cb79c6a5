"""Runs cirruskv commands and clusters of real processes on loopback."""

import json
import os
import random
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("CIRRUSKV_BUILD_DIRECTORY", REPOSITORY / "build"))
CIRRUSKV = BUILD_DIRECTORY / "bin" / "cirruskv"

# FIRST-LAST. The default lies below the kernel's ephemeral ports.
PORT_RANGE = os.environ.get("CIRRUSKV_TEST_PORTS", "20000-29999")

# Arguments of `cirruskv bench` for a measurement that lasts until finish_bench().
UNTIL_INTERRUPTED = ("--json", "--warmup", 0, "--duration", 3600)

# A developer's own cluster must stay out of the tests.
for variable_name in ("FDB_CLUSTER_FILE", "CIRRUSKV_CREDENTIAL", "CIRRUSKV_TENANT"):
    os.environ.pop(variable_name, None)


def is_port_free(port):
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def find_free_ports(count):
    """Returns the first of `count` consecutive free ports."""
    first_port, last_port = map(int, PORT_RANGE.split("-"))
    # Each pytest worker has its own part of the range, because a stopped node's port looks free.
    part_size = (last_port + 1 - first_port) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    first_port += part_size * int(os.environ.get("PYTEST_XDIST_WORKER", "0").removeprefix("gw"))
    for _ in range(1000):
        base_port = random.randint(first_port, first_port + part_size - count)
        if all(is_port_free(base_port + offset) for offset in range(count)):
            return base_port
    raise RuntimeError(f"no {count} consecutive ports are free in {PORT_RANGE}")


def wait_until(get_result, description, timeout_seconds=60):
    """Polls `get_result` and returns its first true result."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"not within {timeout_seconds} s: {description}"
        time.sleep(0.05)
    return result


def make_command(*arguments):
    return [str(argument) for argument in (CIRRUSKV, *arguments)]


def run_cirruskv(*arguments, check=True, timeout_seconds=180, **options):
    """Returns the CompletedProcess. With `check`, a non-zero exit status fails the test."""
    result = subprocess.run(
        make_command(*arguments), capture_output=True, text=True, timeout=timeout_seconds, **options
    )
    assert not check or result.returncode == 0, f"{result.args}:\n{result.stdout}{result.stderr}"
    return result


def get_error_output(*arguments, **options):
    """Runs a command that must fail without crashing, and returns its stderr."""
    result = run_cirruskv(*arguments, check=False, **options)
    assert result.returncode > 0, f"{result.args} has exit status {result.returncode}"
    return result.stderr


def is_process_running(process_id):
    """A zombie counts as running until its last thread has released its files."""
    try:
        state = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{process_id}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def get_peak_resident_bytes(process_id):
    status = Path(f"/proc/{process_id}/status").read_text()
    return 1024 * int(re.search(r"VmHWM:\s*(\d+) kB", status)[1])


def wait_for_measured_commits(bench, timeout_seconds=10):
    """Reads the progress of a `cirruskv bench` process until its measurement has commits."""
    lines = []
    for line in bench.stderr:
        lines.append(line)
        if "commits/s" in line and "warm-up" not in line:
            if int(line.split()[3]) > 0:
                return
            if int(line.split()[0]) >= timeout_seconds:
                break
    bench.kill()
    raise AssertionError(f"{bench.args} has measured no commit:\n{''.join(lines)}")


def finish_bench(bench, timeout_seconds=300):
    """Ends the measurement of a `cirruskv bench --json` process; returns its audited report."""
    assert bench.poll() is None, f"{bench.args} has ended by itself: {bench.communicate()}"
    bench.send_signal(signal.SIGINT)
    output, error_output = bench.communicate(timeout=timeout_seconds)
    assert bench.returncode == 0, output + error_output
    report = json.loads(output)
    assert report["violations"] == 0 and report["audited"]
    return report


class LocalCluster:
    """A cluster of `cirruskv local`. Nodes are identified by their zone, such as `log-0`."""

    PORT_COUNT = 32

    def __init__(self, directory):
        self.directory = Path(directory)
        self.cluster_file = self.directory / "cirruskv.cluster"
        self.base_port = find_free_ports(self.PORT_COUNT)

    def start(self, *arguments):
        """Starts the nodes that are down. `arguments` go to `cirruskv local start`."""
        location = ("--directory", self.directory, "--base-port", self.base_port)
        return run_cirruskv("local", "start", *location, *arguments)

    def start_after_restore(self):
        """Starts the nodes of a marked restore, and accepts its plan. Returns the plan's text."""
        start = self.spawn("local", "start", "--directory", self.directory)
        try:
            node_count = len(self.get_node_names())
            wait_until(
                lambda: sum(node["alive"] for node in self.get_status()["nodes"]) == node_count,
                f"{node_count} nodes",
            )
            listing = wait_until(
                lambda: re.search(
                    r"(?s).*--accept-plan (\w+)", self.run("recover", check=False).stdout
                ),
                "a recovery plan",
            )
            assert not self.get_status()["available"]
            self.run("recover", "--accept-plan", listing[1])
            assert start.wait(timeout=60) == 0
            return listing[0]
        finally:
            start.kill()
            start.communicate()

    def stop(self):
        if (self.directory / "local.json").exists():
            run_cirruskv("local", "stop", "--directory", self.directory)

    def get_environment(self):
        credential = self.directory / "administrator.pem"
        return os.environ | {
            "FDB_CLUSTER_FILE": str(self.cluster_file),
            "CIRRUSKV_CREDENTIAL": str(credential) if credential.exists() else "",
        }

    def run(self, *arguments, **options):
        """Runs a cirruskv command against this cluster; see run_cirruskv."""
        return run_cirruskv(*arguments, env=self.get_environment(), **options)

    def spawn(self, *arguments):
        """Starts a cirruskv command against this cluster, and returns its Popen."""
        return subprocess.Popen(
            make_command(*arguments),
            env=self.get_environment(),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def issue_credential(self, name, *arguments):
        """Returns the path of a new credential. `arguments` go to `cirruskv credential issue`."""
        path = self.directory / name
        authority = self.directory / "authority.pem"
        self.run("credential", "issue", "--authority", authority, "--output", path, *arguments)
        return path

    def get_status(self):
        return json.loads(self.run("status", "--json", check=False).stdout)

    def wait_until_healthy(self, timeout_seconds=60):
        """Returns the status once the cluster is available and fully replicated."""

        def get_healthy_status():
            status = self.get_status()
            return status["available"] and status["fully_replicated"] and status

        return wait_until(get_healthy_status, "a fully replicated cluster", timeout_seconds)

    def get_node_names(self):
        layout = json.loads((self.directory / "local.json").read_text())
        return [node["name"] for node in layout["nodes"]]

    def find_nodes(self, role):
        """Returns the names of the nodes that run `role` now."""
        return [node["zone"] for node in self.get_status()["nodes"] if role in node["roles"]]

    def get_process_id(self, name):
        return int((self.directory / f"{name}.pid").read_text())

    def signal_node(self, name, signal_number):
        os.kill(self.get_process_id(name), signal_number)

    def kill_nodes(self, *names, signal_number=signal.SIGKILL):
        """Signals all of `names`, then waits until they have exited."""
        process_ids = [self.get_process_id(name) for name in names]
        for process_id in process_ids:
            os.kill(process_id, signal_number)
        wait_until(lambda: not any(map(is_process_running, process_ids)), f"the exit of {names}")

    def read_events(self, name):
        """Returns the records of the node's structured log."""
        lines = (self.directory / f"{name}.log").read_text().splitlines()
        return [json.loads(line) for line in lines if line.startswith("{")]
