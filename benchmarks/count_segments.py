#!/usr/bin/env python3
"""Counts the TCP segments of a local cluster for each transaction, by sending and receiving role.

Run it during an open-loop `cirruskv bench`, with FDB_CLUSTER_FILE and CIRRUSKV_CREDENTIAL set. It
reads the kernel's counters of each socket with `ss`.
"""

import argparse
import json
import re
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

REPOSITORY = Path(__file__).resolve().parents[1]
CLIENT = "client"


class Socket(NamedTuple):
    process_id: int
    segment_count: int  # Sent.
    data_segment_count: int


def find_number(name: str, line: str) -> int:
    match = re.search(rf"\b{name}[:=](\d+)", line)
    return int(match[1]) if match else 0


def list_sockets() -> dict[tuple[str, str], Socket]:
    """Returns the established sockets by local and peer address."""
    output = subprocess.check_output(["ss", "-tinpHO", "state", "established"], text=True)
    sockets = {}
    for line in output.splitlines():
        local_address, peer_address = line.split()[2:4]
        sockets[local_address, peer_address] = Socket(
            *(find_number(name, line) for name in ("pid", "segs_out", "data_segs_out"))
        )
    return sockets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "build")
    parser.add_argument("--rate", type=float, required=True, help="transactions per second")
    parser.add_argument("--duration", type=float, default=5, help="seconds")
    arguments = parser.parse_args()

    status_command = [arguments.build_directory / "bin/cirruskv", "status", "--json"]
    roles = {
        node["pid"]: "+".join(role for role in node["roles"] if role != "coordinator") or "spare"
        for node in json.loads(subprocess.check_output(status_command))["nodes"]
    }
    initial_sockets = list_sockets()
    start_time = time.monotonic()
    time.sleep(arguments.duration)
    sockets = list_sockets()
    transaction_count = arguments.rate * (time.monotonic() - start_time)

    segment_counts: Counter[tuple[str, str]] = Counter()
    data_counts: Counter[tuple[str, str]] = Counter()
    for (local_address, peer_address), socket in sockets.items():
        if (peer := sockets.get((peer_address, local_address))) is None:
            continue
        path = roles.get(socket.process_id, CLIENT), roles.get(peer.process_id, CLIENT)
        initial = initial_sockets.get((local_address, peer_address), Socket(0, 0, 0))
        segment_counts[path] += socket.segment_count - initial.segment_count
        data_counts[path] += socket.data_segment_count - initial.data_segment_count
    del segment_counts[CLIENT, CLIENT]

    print("  data   ACKs  path")
    for path, count in segment_counts.most_common():
        data, total = data_counts[path] / transaction_count, count / transaction_count
        print(f"{data:6.3f} {total - data:6.3f}  {' -> '.join(path)}")
    server_count = sum(count * (2 - path.count(CLIENT)) for path, count in segment_counts.items())
    print(f"Servers send and receive {server_count / transaction_count:.2f} for each transaction.")


if __name__ == "__main__":
    main()
