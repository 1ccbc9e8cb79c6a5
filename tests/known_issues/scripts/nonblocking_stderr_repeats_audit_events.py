"""With a nonblocking stderr, a pause of the collector makes a node repeat old audit events and
withhold new ones.

Trigger: stderr is a pipe with O_NONBLOCK (the flag is shared with every process that has the
pipe), and its collector reads all that is available every 50 ms. It pauses once, while eight
`tenant create` commands of 500 names each run, so that the spool exceeds the pipe's 64 KiB.
CONTROL=1 uses a blocking pipe.
"""

import contextlib
import json
import os
import threading
import time

from harness import CIRRUSKV, Cluster, Outcome, poll_until, run_scenario


def collect_output(descriptor: int, output: bytearray, pause_lock: threading.Lock) -> None:
    while chunk := os.read(descriptor, 1 << 20):
        with pause_lock:
            output += chunk
        time.sleep(0.05)


def count_invalid_lines(output: bytes) -> int:
    lines = output.split(b"\n")[:-1]
    valid_count = 0
    for line in lines:
        with contextlib.suppress(ValueError):
            valid_count += bool(json.loads(line))
    return len(lines) - valid_count


def run_spool_scenario(cluster: Cluster) -> Outcome:
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, os.environ.get("CONTROL") == "1")
    output = bytearray()
    pause_lock = threading.Lock()
    arguments = (read_descriptor, output, pause_lock)
    threading.Thread(target=collect_output, args=arguments, daemon=True).start()
    command = [CIRRUSKV, "server", "--listen", cluster.get_address(0), "--memory", "512MiB"]
    command += ["--data-directory", cluster.get_data_directory(0)]
    cluster.nodes[0] = cluster.start_process(*command, stderr=write_descriptor)
    cluster.create_database()
    with pause_lock:
        for batch in range(8):
            names = (f"customer-{batch}-{index:016}" for index in range(500))
            cluster.run_command("tenant", "create", *names)
    time.sleep(2)
    cluster.run_command("tenant", "create", "later-tenant")
    has_event = poll_until(lambda: b"later-tenant" in output, 30)
    return Outcome(
        has_event,
        f"the later change is {'in' if has_event else 'not in'} stderr of {len(output)} bytes, "
        f"and "
        f"{count_invalid_lines(bytes(output))} invalid lines",
    )


run_scenario(run_spool_scenario, replica_count=1, memory_mib=512)
