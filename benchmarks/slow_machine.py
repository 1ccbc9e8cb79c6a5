#!/usr/bin/env python3
"""Slows the machine of the sequencer, and measures the latency before and after its roles leave.

It uses the network namespaces of partial_faults.py, so it needs root and iproute2.
"""

import argparse
import json
import os
import signal
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from partial_faults import Cluster

DATASET = "bench --json --quiet --tenants 40 --keys 20000 --processes 1 --seed 1"


def withhold_cpu_time(undo: ExitStack, process_id: int) -> None:
    """Lets the process run for a third of the time, as an oversubscribed hypervisor does."""
    has_ended = threading.Event()

    def repeat_pause() -> None:
        while not has_ended.wait(0.003):
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(0.006)
            os.kill(process_id, signal.SIGCONT)

    thread = threading.Thread(target=repeat_pause)
    thread.start()
    undo.callback(thread.join)
    undo.callback(has_ended.set)


def find_sequencer(status: Any) -> Any:
    return next(node for node in status["nodes"] if "sequencer" in node["roles"])


def print_latency(cluster: Cluster, rate: int, fault_seconds: float | None) -> None:
    load = f"--skip-load --no-server-cpu --rate {rate} --warmup 1 --duration 8"
    report = json.loads(cluster.run_command(f"{DATASET} {load}"))
    status = cluster.get_status()
    result = {
        "fault_seconds": fault_seconds,
        "sequencer": find_sequencer(status)["address"],
        "generation": status["generation"],
        "writing_ms": report["latency_ms"]["writing"],
        **{name: report[name] for name in ("longest_commit_gap_ms", "violations", "load_average")},
    }
    print(json.dumps(result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/bin/cirruskv"))
    parser.add_argument("--rate", type=int, default=2000, help="Transactions per second")
    parser.add_argument("--seconds", type=int, default=70, help="The duration of the fault")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(stack, arguments.program.resolve(), directory, "dedicated")
        cluster.run_command(f"{DATASET} --load-only")
        print_latency(cluster, arguments.rate, None)
        withhold_cpu_time(stack, find_sequencer(cluster.get_status())["pid"])
        fault_time = time.monotonic()
        while (elapsed := time.monotonic() - fault_time) < arguments.seconds:
            print_latency(cluster, arguments.rate, round(elapsed))


if __name__ == "__main__":
    main()
