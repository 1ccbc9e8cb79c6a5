#!/usr/bin/env python3
"""Runs tenant-mix alternately on two local clusters, one of them with TLS, and compares their CPU.

Further arguments, such as `--rate 40000`, go to `cirruskv bench`.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

CIRRUSKV = Path(__file__).resolve().parent.parent / "build/bin/cirruskv"
PORTS_PER_CLUSTER = 20
MICROSECONDS_PER_SECOND = 1e6


def run_cirruskv(*arguments: object) -> str:
    command = [str(argument) for argument in (CIRRUSKV, *arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def start_cluster(stack: ExitStack, directory: Path, base_port: int, uses_tls: bool) -> list[str]:
    """Returns the connection arguments. `stack` stops the cluster."""
    tls_arguments = ["--tls"] if uses_tls else []
    run_cirruskv(
        "local", "start", "--directory", directory, "--base-port", base_port, *tls_arguments
    )
    stack.callback(run_cirruskv, "local", "stop", "--directory", directory)
    credential = str(directory / "administrator.pem") if uses_tls else ""
    return ["--cluster-file", str(directory / "cirruskv.cluster"), "--credential", credential]


def measure_costs(name: str, bench_arguments: list[str]) -> dict[str, float]:
    """Returns the microseconds of CPU per commit, of the servers and of the client."""
    report = json.loads(run_cirruskv("bench", "--json", "--quiet", *bench_arguments))
    costs = {
        side: MICROSECONDS_PER_SECOND / report[f"commits_per_{side}_core"]
        for side in ("server", "client")
    }
    print(
        f"{name:9} {report['commits_per_second']:7.0f}/s, servers {costs['server']:5.1f} µs, "
        f"client {costs['client']:5.1f} µs, load average {report['load_average']:.0f}",
        flush=True,
    )
    return costs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--base-port", type=int, default=4600)
    parser.add_argument("--repeats", type=int, default=5)
    arguments, bench_arguments = parser.parse_known_args()

    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        tls_port = arguments.base_port + PORTS_PER_CLUSTER
        plain = start_cluster(stack, Path(directory, "plain"), arguments.base_port, uses_tls=False)
        tls = start_cluster(stack, Path(directory, "tls"), tls_port, uses_tls=True)
        for connection in (plain, tls):
            measure_costs("warm-up", connection + bench_arguments)
        pairs = [
            (
                measure_costs("plaintext", plain + bench_arguments),
                measure_costs("TLS", tls + bench_arguments),
            )
            for _ in range(arguments.repeats)
        ]
    for side in ("server", "client"):
        overheads = [with_tls[side] / without_tls[side] - 1 for without_tls, with_tls in pairs]
        print(
            f"TLS changes {side} CPU per commit by {statistics.median(overheads):+.0%} "
            f"(median; range {min(overheads):+.0%} to {max(overheads):+.0%})"
        )


if __name__ == "__main__":
    main()
