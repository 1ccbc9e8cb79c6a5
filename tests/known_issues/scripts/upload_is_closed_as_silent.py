"""A client closes a connection as silent while the server acknowledges its upload at full speed.

Trigger: TLS, and a client's uplink of 2 Mbit/s with a queue of 300 ms. A commit of 630 KB needs
2.6 s, which is below the limit of 5 s. The kernel's send buffer holds it for longer than the
silence timeout, and the ping waits behind it. CONTROL=1 limits the send buffer to 64 KiB.
Needs root and `tc`.
"""

import os
import subprocess
import time
from pathlib import Path

from harness import Cluster, Outcome, get_error_code, run_scenario, write_random_rows
from support_limits_network import NodeSpecification, RoutedCluster

COMMIT_COUNT = 3
IS_CONTROL = os.environ.get("CONTROL") == "1"
TIMEOUT_SECONDS = 30


def count_opened_connections() -> int:
    lines = Path("/proc/thread-self/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


def run_test(cluster: Cluster) -> Outcome:
    nodes = [NodeSpecification("stateless,log,storage", f"zone-{index}") for index in range(3)]
    RoutedCluster(cluster, nodes, range(3)).start_nodes(range(3))
    cluster.create_database()
    time.sleep(5)  # The controller may improve the role placement after 3 s.
    # Both settings apply only to the client's network namespace.
    command = "tc qdisc replace dev eth0 root tbf rate 2mbit burst 32kb latency 300ms"
    subprocess.run(command.split(), check=True)
    if IS_CONTROL:
        Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 65536")
    database = cluster.open_database(TIMEOUT_SECONDS)
    database[b"small"] = b"1"
    keys = [b"row-%d" % index for index in range(7)]
    error_codes, figures = [], []
    initial_count = count_opened_connections()
    for _ in range(COMMIT_COUNT):
        start_time, start_count = time.monotonic(), count_opened_connections()
        error_codes.append(get_error_code(lambda: write_random_rows(database, keys, 90_000)))
        figures.append(
            f"code {error_codes[-1]} after {time.monotonic() - start_time:.1f} s and "
            f"{count_opened_connections() - start_count} new connections"
        )
        time.sleep(5)
    # The first requests to the other two nodes may open a connection each.
    has_kept_connections = count_opened_connections() - initial_count <= 2
    return Outcome(has_kept_connections and not any(error_codes), "; ".join(figures))


run_scenario(run_test, memory_mib=512)
