#!/usr/bin/env python3
"""Measures the latency of one client's transactions in network hops.

Each node's public address is a relay on loopback that delays both directions by one hop. A latency
divided by that delay is then the count of serial hops, including any wait for a timer.
"""

import argparse
import asyncio
import json
import shlex
import subprocess
import tempfile
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
HOST = "127.0.0.1"
NODE_ROLES = ["stateless"] * 5 + ["log"] * 3 + ["storage"] * 3
DATASET = "--tenants 1 --keys 5000 --seed 1 --processes 1 --quiet --no-server-cpu"
# The arguments of `cirruskv bench`, and the part of its report that has the latency.
WORKLOADS = {
    "read": ("--workload point-read", "read_only"),
    "blind write": ("--workload blind-write", "writing"),
    "read and rewrite": ("--workload read-modify-write --keys-per-write 1", "writing"),
}


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float
) -> None:
    def write_if_open(chunk: bytes) -> None:
        if not writer.is_closing():
            writer.write(chunk)

    with suppress(ConnectionError):
        while chunk := await reader.read(1 << 20):
            asyncio.get_running_loop().call_later(delay_seconds, write_if_open, chunk)
    asyncio.get_running_loop().call_later(delay_seconds, writer.close)


async def relay_connection(
    port: int, delay_seconds: float, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    try:
        node_reader, node_writer = await asyncio.open_connection(HOST, port)
        await asyncio.gather(
            forward_bytes(reader, node_writer, delay_seconds),
            forward_bytes(node_reader, writer, delay_seconds),
        )
    except (ConnectionError, asyncio.CancelledError):
        writer.close()


class Cluster:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory

    def make_command(self, command: str) -> list[str]:
        cluster_file = str(self.directory / "cirruskv.cluster")
        return [str(self.arguments.cirruskv.resolve()), *shlex.split(command), "-C", cluster_file]

    async def run_command(self, command: str, check: bool = True) -> bytes:
        def capture_output() -> bytes:
            arguments = self.make_command(command)
            return subprocess.run(
                arguments, check=check, stdout=subprocess.PIPE, timeout=300
            ).stdout

        return await asyncio.to_thread(capture_output)

    async def start(self, stack: ExitStack) -> None:
        base_port = self.arguments.base_port
        coordinators = ",".join(f"{HOST}:{base_port + index}" for index in range(3))
        (self.directory / "cirruskv.cluster").write_text(f"hops@{coordinators}\n")
        for public_port, roles in enumerate(NODE_ROLES, base_port):
            port = public_port + len(NODE_ROLES)
            relay = partial(relay_connection, port, self.arguments.hop_milliseconds / 1000)
            stack.callback((await asyncio.start_server(relay, HOST, public_port)).close)
            command = self.make_command(
                f"server --listen {HOST}:{port} --public-address {HOST}:{public_port} "
                f"--data-directory {port} --zone {port} --roles {roles} --log-level error"
            )
            stack.callback(stack.enter_context(subprocess.Popen(command, cwd=self.directory)).kill)
        await self.run_command("create")
        await self.run_command(f"configure {self.arguments.configure}")
        async with asyncio.timeout(120):
            while not json.loads(await self.run_command("status --json", False))[
                "fully_replicated"
            ]:
                await asyncio.sleep(0.5)


def print_stage_durations(status: Any) -> None:
    """Shows which part of the latencies is not hops, such as the syncs of a busy disk."""
    for node in status["nodes"]:
        for role in node["metrics"]:
            for name, total_seconds in role.items():
                stage = name.removesuffix("_seconds_sum")
                if count := role.get(f"{stage}_seconds_count"):
                    print(f"{role['role']} {stage}: mean {total_seconds / count * 1000:.1f} ms")


async def measure_workloads(arguments: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        cluster = Cluster(arguments, Path(directory))
        await cluster.start(stack)
        for name, (workload, kind) in WORKLOADS.items():
            command = f"bench --json --clients 1 --duration {arguments.duration}"
            report = json.loads(await cluster.run_command(f"{command} {DATASET} {workload}"))
            p50, p99 = (
                report["latency_ms"][kind][percentile] / arguments.hop_milliseconds
                for percentile in ("p50", "p99")
            )
            print(f"{name}: p50 {p50:.1f} hops, p99 {p99:.1f} hops", flush=True)
        print_stage_durations(json.loads(await cluster.run_command("status --json", False)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cirruskv", type=Path, default=REPOSITORY / "build/bin/cirruskv")
    parser.add_argument("--base-port", type=int, default=4500, help="the first of 22 ports")
    parser.add_argument("--hop-milliseconds", type=float, default=20)
    parser.add_argument("--duration", type=float, default=10, help="seconds for each workload")
    parser.add_argument("--configure", default="", help="arguments of `cirruskv configure`")
    asyncio.run(measure_workloads(parser.parse_args()))


if __name__ == "__main__":
    main()
