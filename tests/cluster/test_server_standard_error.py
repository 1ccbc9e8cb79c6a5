"""A server's stderr never blocks it, and receives a backtrace if it crashes."""

import fcntl
import os
import re
import resource
import signal
import subprocess

import pytest
from harness import CIRRUSKV, find_free_ports, make_command, run_cirruskv


@pytest.fixture
def start_server(tmp_path, monkeypatch):
    """Yields a function that starts a cluster of one node, and returns that after a commit."""
    address = f"127.0.0.1:{find_free_ports(1)}"
    (tmp_path / "cirruskv.cluster").write_text(f"single@{address}\n")
    monkeypatch.setenv("FDB_CLUSTER_FILE", str(tmp_path / "cirruskv.cluster"))
    servers = []

    def start_process(standard_error):
        command = make_command("server", "--listen", address, "--data-directory", tmp_path / "data")
        servers.append(subprocess.Popen(command, stderr=standard_error))
        resource.prlimit(servers[-1].pid, resource.RLIMIT_CORE, (0, 0))
        run_cirruskv("create", "--replicas", 1)
        run_cirruskv("shell", "-e", "set key value")
        return servers[-1]

    yield start_process
    for server in servers:
        server.kill()
        server.wait()


def test_server_with_a_full_pipe_commits_and_stops(start_server):
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor), open(write_descriptor, "w"):
        os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
        server = start_server(write_descriptor)
        server.terminate()
        assert server.wait(timeout=60) == 0


def test_last_event_is_written_before_the_exit(start_server):
    server = start_server(subprocess.PIPE)
    server.terminate()
    assert b'"node_stopped"' in server.communicate(timeout=60)[1].splitlines()[-1]


@pytest.mark.parametrize("fatal_signal", [signal.SIGSEGV, signal.SIGABRT])
def test_fatal_signal_prints_a_backtrace(start_server, fatal_signal):
    server = start_server(subprocess.PIPE)
    server.send_signal(fatal_signal)
    output = server.communicate(timeout=60)[1].decode()
    assert server.returncode == -fatal_signal
    assert f"fatal signal {fatal_signal.name} in process {server.pid}" in output
    offsets = re.findall(r"cirruskv\(\+(0x\w+)\)", output)
    command = ["llvm-symbolizer-19", "--obj", CIRRUSKV]
    assert "run_server" in subprocess.check_output(command, input="\n".join(offsets), text=True)
