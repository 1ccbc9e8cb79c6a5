"""A cluster whose nodes each have a network namespace, joined by a router that can drop packets.

The router drops them in its forward hook, so senders see a silent loss, and TCP backs off as it
does between machines. All namespaces end with their processes. Needs root.
"""

import contextlib
import ctypes
import datetime
import json
import os
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from harness import BASE_PORT, CIRRUSKV, Cluster, run_transaction

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)
CLIENT_INDEX = 199


class NodeSpecification(NamedTuple):
    roles: str
    zone: str
    availability_zone: str | None = None


def get_host(index: int) -> str:
    return f"10.77.{index}.2"


def switch_namespace(descriptor: int) -> None:
    if LIBC.setns(descriptor, CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "setns failed")


def create_namespace() -> int:
    """Moves the calling thread into a new network namespace, and returns its descriptor."""
    if LIBC.unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "unshare failed")
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def run_ip_commands(commands: Iterable[str]) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class RoutedCluster:
    """The calling process and its clients run in a further namespace, which is never cut off."""

    def __init__(
        self, cluster: Cluster, nodes: Sequence[NodeSpecification], coordinators: Sequence[int]
    ) -> None:
        """Requires: no node has started, and no database is open."""
        self.cluster = cluster
        self.nodes = nodes
        self.router = create_namespace()
        with open("/proc/sys/net/ipv4/ip_forward", "w") as setting:
            setting.write("1")
        self.namespaces: dict[int, int] = {}
        for index in [*range(len(nodes)), CLIENT_INDEX]:
            self.namespaces[index] = create_namespace()
            router_path = f"/proc/{os.getpid()}/fd/{self.router}"
            run_ip_commands(
                [
                    "link set lo up",
                    f"link add name eth0 type veth peer name port{index} netns {router_path}",
                    f"address add {get_host(index)}/24 dev eth0",
                    "link set eth0 up",
                    f"route add default via 10.77.{index}.1",
                ]
            )
        with self.enter_namespace(self.router):
            for index in self.namespaces:
                run_ip_commands(
                    [f"address add 10.77.{index}.1/24 dev port{index}", f"link set port{index} up"]
                )
        cluster.get_address = lambda index: f"{get_host(index)}:{BASE_PORT}"
        cluster.cluster_file.unlink()
        addresses = ",".join(map(cluster.get_address, coordinators))
        cluster.run_command("init", "--directory", cluster.directory, "--coordinators", addresses)
        os.environ["CIRRUSKV_CREDENTIAL"] = str(cluster.directory / "administrator.pem")

    @contextlib.contextmanager
    def enter_namespace(self, descriptor: int) -> Iterator[None]:
        switch_namespace(descriptor)
        try:
            yield
        finally:
            switch_namespace(self.namespaces[CLIENT_INDEX])

    def start_nodes(self, indexes: Iterable[int]) -> None:
        cluster = self.cluster
        for index in indexes:
            node = self.nodes[index]
            cluster_file = cluster.directory / f"node-{index}.cluster"
            if not cluster_file.exists():
                cluster_file.write_text(cluster.cluster_file.read_text())
            command = [CIRRUSKV, "server", "--listen", cluster.get_address(index)]
            command += ["-C", cluster_file, "--roles", node.roles, "--zone", node.zone]
            command += ["--data-directory", cluster.get_data_directory(index)]
            command += ["--memory", f"{cluster.memory_mib}MiB"]
            command += ["--credential", cluster.directory / "node.pem"]
            if node.availability_zone:
                command += ["--availability-zone", node.availability_zone]
            with (
                open(cluster.directory / f"node-{index}.log", "a") as log_file,
                self.enter_namespace(self.namespaces[index]),
            ):
                cluster.nodes[index] = cluster.start_process(
                    *command, stdout=log_file, stderr=log_file
                )

    def run_in_namespace(self, descriptor: int, *command: str, **options: Any) -> str:
        with self.enter_namespace(descriptor):
            return subprocess.run(
                command, text=True, check=True, capture_output=True, **options
            ).stdout

    def isolate_nodes(self, *groups: Iterable[int]) -> None:
        """Drops every packet between each group of node indexes and the other namespaces."""
        rules = ""
        for group in groups:
            hosts = "{ " + ", ".join(map(get_host, group)) + " }"
            rules += f"ip saddr {hosts} ip daddr != {hosts} drop\n"
            rules += f"ip daddr {hosts} ip saddr != {hosts} drop\n"
        script = "table ip faults\ndelete table ip faults\n"
        script += "table ip faults { chain forward { type filter hook forward priority 0\n"
        script += f"{rules}}}\n}}\n"
        self.run_in_namespace(self.router, "nft", "-f", "-", input=script)

    def limit_retransmissions(self) -> None:
        """Makes TCP close a connection after about 3 s without an acknowledgment."""
        for descriptor in self.namespaces.values():
            self.run_in_namespace(descriptor, "sysctl", "-w", "net.ipv4.tcp_retries2=3")

    def end_partition(self) -> None:
        self.run_in_namespace(self.router, "nft", "delete", "table", "ip", "faults")

    def list_stalled_connections(self, min_backoff: int = 4) -> list[tuple[int, str, str, str]]:
        """Returns the node index, both addresses and the timer of each socket in TCP's backoff."""
        connections = []
        for index, descriptor in self.namespaces.items():
            output = self.run_in_namespace(descriptor, "ss", "-HtinoO", "state", "established")
            for line in output.splitlines():
                fields = line.split()
                backoffs = [int(field[8:]) for field in fields if field.startswith("backoff:")]
                if backoffs and backoffs[0] >= min_backoff:
                    connections.append((index, fields[2], fields[3], fields[4]))
        return connections

    def list_dead_connections(self) -> list[tuple[int, str, str, str]]:
        """Returns the stalled connections that a node has opened, and still uses for its calls."""
        return [
            connection
            for connection in self.list_stalled_connections()
            if connection[0] != CLIENT_INDEX and connection[2].endswith(f":{BASE_PORT}")
        ]

    def list_events(self, start_time: float) -> list[tuple[float, int, Any]]:
        """Returns the Unix time, node index and record of the log lines since `start_time`."""
        return list_events(self.cluster, start_time)


def list_events(cluster: Cluster, start_time: float) -> list[tuple[float, int, Any]]:
    events = []
    for path in cluster.directory.glob("node-*.log"):
        for line in path.read_text(errors="replace").splitlines():
            with contextlib.suppress(ValueError, KeyError):
                record = json.loads(line)
                text = record["time"].replace("Z", "+00:00")
                event_time = datetime.datetime.fromisoformat(text).timestamp()
                if event_time >= start_time:
                    events.append((event_time, int(path.stem[5:]), record))
    return sorted(events, key=lambda event: event[:2])


class CommitProbe:
    """Increments one key in a thread, and records the Unix time of each acknowledgment."""

    def __init__(self, tenant: Any, key: bytes = b"probe") -> None:
        self.commit_times: list[float] = []
        self.is_stopped = False

        def increment_key(transaction: Any) -> None:
            value = transaction.get(key)
            transaction.set(key, b"%d" % (int(bytes(value)) + 1 if value.present() else 1))

        def run_probe() -> None:
            while not self.is_stopped:
                run_transaction(tenant, increment_key)
                self.commit_times.append(time.time())
                time.sleep(0.01)

        threading.Thread(target=run_probe, daemon=True).start()

    def list_gaps(self, start_time: float, end_time: float) -> list[tuple[float, float]]:
        """Returns the start and the duration of each interval between commits."""
        times = [start_time, *(t for t in self.commit_times if start_time < t < end_time), end_time]
        return [(first, second - first) for first, second in zip(times, times[1:], strict=False)]

    def get_max_gap(self, start_time: float, end_time: float) -> float:
        return max(duration for _, duration in self.list_gaps(start_time, end_time))
