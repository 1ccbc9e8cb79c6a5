"""A small run of benchmarks/connection_storm.py, without its latency target."""

import json
import subprocess
import sys

from harness import BUILD_DIRECTORY, REPOSITORY, LocalCluster, find_free_ports


def test_tls_clients_connect_at_once_and_survive_the_loss_of_the_controller():
    command = [sys.executable, REPOSITORY / "benchmarks/connection_storm.py"]
    command += ["--build-directory", BUILD_DIRECTORY, "--proxies", 1, "--duration", 8]
    command += ["--base-port", find_free_ports(LocalCluster.PORT_COUNT)]
    command += ["--processes", 2, "--handles", 300]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert result.stdout, result.stderr
    storm, failover = json.loads(result.stdout).values()
    assert (storm["connected_clients"], storm["elections"]) == (600, 0)
    assert failover["elections"] == 1
    assert failover["commits"] >= 600
