"""Runs a disposable cluster on the 20 loopback ports from $BASE_PORT, and reports one result."""

import contextlib
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

try:
    import fdb

    fdb.api_version(730)
    BUILD_DIRECTORY = Path(os.environ["BUILD_DIRECTORY"])
    BASE_PORT = int(os.environ.get("BASE_PORT", 24000))
except Exception as setup_error:
    print(f"ERROR: {setup_error!r}; use `make test-known-issues`")
    sys.exit(2)

SOURCE_DIRECTORY = Path(__file__).resolve().parent
CIRRUSKV = BUILD_DIRECTORY / "bin" / "cirruskv"
MAX_QUIET_LATENCY_MS = 1000
TABLE_SUFFIXES = (".table", ".sst")  # The native engine's, and RocksDB's in releases up to 0.3.0.

Process = subprocess.Popen[bytes]
CommandResult = subprocess.CompletedProcess[str]


class Outcome(NamedTuple):
    has_passed: bool
    figure: str


class ClientSummary(NamedTuple):
    """The output of load_client.cpp. The latencies include unfinished transactions."""

    success_count: int
    failure_count: int
    last_error_code: int
    p99_ms: float
    max_ms: float


def poll_until(predicate: Callable[[], object], timeout_seconds: float) -> bool:
    """Returns whether `predicate` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def wait_until(
    predicate: Callable[[], object], description: str, timeout_seconds: float = 90
) -> None:
    if not poll_until(predicate, timeout_seconds):
        raise TimeoutError(f"not within {timeout_seconds} s: {description}")


def get_error_code(operation: Callable[[], object]) -> int:
    """Returns the code of the FDBError that `operation` raises, or 0."""
    try:
        operation()
    except fdb.FDBError as error:
        return int(error.code)
    return 0


def run_transaction(tenant: Any, body: Callable[[Any], Any]) -> Any:
    """Runs `body` in the standard retry loop. `tenant` may also be a database."""
    transaction = tenant.create_transaction()
    while True:
        try:
            result = body(transaction)
            transaction.commit().wait()
            return result
        except fdb.FDBError as error:
            transaction.on_error(error).wait()


def write_random_rows(tenant: Any, keys: Iterable[bytes], value_bytes: int) -> None:
    rows = [(key, os.urandom(value_bytes)) for key in keys]
    run_transaction(tenant, lambda transaction: [transaction.set(*row) for row in rows])


def list_table_files(directory: Path) -> list[Path]:
    """Returns the tables below `directory`. Skips a subdirectory that is removed meanwhile."""
    return [
        Path(parent, name)
        for parent, _, names in os.walk(directory)
        for name in names
        if name.endswith(TABLE_SUFFIXES)
    ]


def is_refusal(result: CommandResult) -> bool:
    """Returns whether a command exited with an error message other than a timeout."""
    return result.returncode > 0 and bool(result.stderr) and "timed_out" not in result.stderr


def stop_client(process: Process) -> ClientSummary:
    output, _ = process.communicate(timeout=60)  # Closes stdin, which stops the client.
    if process.returncode != 0:
        raise RuntimeError(f"{process.args!r}: expected exit code 0, got {process.returncode}")
    return ClientSummary(**json.loads(output))


class Cluster:
    """Node `index` listens on `BASE_PORT + index`, and has the data directory `node-<index>`."""

    def __init__(self, directory: Path, replica_count: int, memory_mib: int) -> None:
        self.directory = directory
        self.replica_count = replica_count
        self.memory_mib = memory_mib
        self.cluster_file = directory / "cirruskv.cluster"
        self.nodes: dict[int, Process] = {}
        self.processes: list[Process] = []
        os.environ.pop("CIRRUSKV_CREDENTIAL", None)
        os.environ.pop("CIRRUSKV_TENANT", None)
        os.environ["FDB_CLUSTER_FILE"] = str(self.cluster_file)
        self.write_cluster_file(self.cluster_file, range(replica_count))

    def get_address(self, index: int) -> str:
        return f"127.0.0.1:{BASE_PORT + index}"

    def get_data_directory(self, index: int) -> Path:
        return self.directory / f"node-{index}"

    def write_cluster_file(self, path: Path, coordinator_indexes: Iterable[int]) -> None:
        path.write_text(f"reproducer@{','.join(map(self.get_address, coordinator_indexes))}\n")

    def enable_tls(self) -> None:
        """Requires: no node has started."""
        self.cluster_file.unlink()
        coordinators = ",".join(map(self.get_address, range(self.replica_count)))
        self.run_command("init", "--directory", self.directory, "--coordinators", coordinators)
        os.environ["CIRRUSKV_CREDENTIAL"] = str(self.directory / "administrator.pem")

    def start_process(self, *command: object, **options: Any) -> Process:
        process = subprocess.Popen(list(map(str, command)), **options)
        self.processes.append(process)
        return process

    def kill_processes(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()

    def start_nodes(
        self,
        indexes: Iterable[int],
        roles: str = "stateless,log,storage",
        *,
        zone_count: int = 3,
        log_level: str = "info",
        environment: Mapping[str, str] | None = None,
    ) -> None:
        for index in indexes:
            command = [CIRRUSKV, "server", "--listen", self.get_address(index), "--roles", roles]
            command += ["--zone", f"zone-{index % zone_count}", "--log-level", log_level]
            command += ["--data-directory", self.get_data_directory(index)]
            command += ["--memory", f"{self.memory_mib}MiB"]
            if "CIRRUSKV_CREDENTIAL" in os.environ:
                command += ["--credential", self.directory / "node.pem"]
            variables = {**os.environ, **(environment or {})}
            with open(self.directory / f"node-{index}.log", "a") as log_file:
                self.nodes[index] = self.start_process(
                    *command, stdout=log_file, stderr=log_file, env=variables
                )

    def kill_nodes(self, indexes: Iterable[int]) -> None:
        processes = [self.nodes.pop(index) for index in indexes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def wipe_nodes(self, indexes: Iterable[int]) -> None:
        indexes = list(indexes)
        self.kill_nodes(index for index in indexes if index in self.nodes)
        for index in indexes:
            shutil.rmtree(self.get_data_directory(index))

    @contextlib.contextmanager
    def pause_nodes(self, indexes: Iterable[int]) -> Iterator[None]:
        processes = [self.nodes[index] for index in indexes]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        for process in processes:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        yield
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def take_snapshots(self, indexes: Iterable[int]) -> dict[int, Path]:
        """Copies the data directories while all of these nodes are paused."""
        snapshots = {index: self.directory / f"snapshot-{index}" for index in indexes}
        with self.pause_nodes(snapshots):
            for index, snapshot in snapshots.items():
                shutil.copytree(self.get_data_directory(index), snapshot)
        return snapshots

    def restore_snapshots(self, snapshots: Mapping[int, Path], index_offset: int = 0) -> None:
        for index, snapshot in snapshots.items():
            snapshot.rename(self.get_data_directory(index + index_offset))

    def list_tables(self, index: int) -> list[Path]:
        """Returns the node's table files, including quarantined ones."""
        return list_table_files(self.get_data_directory(index))

    def count_table_bytes(self, index: int) -> int:
        byte_count = 0
        for path in self.list_tables(index):
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_size
        return byte_count

    def require_table_bytes(self, indexes: Iterable[int]) -> int:
        """Returns the total size of the tables of the nodes `indexes`. Raises if one has none."""
        byte_counts = {index: self.count_table_bytes(index) for index in indexes}
        if not all(byte_counts.values()):
            raise RuntimeError(f"expected tables on each node, got byte counts {byte_counts}")
        return sum(byte_counts.values())

    def require_injected_faults(self, indexes: Iterable[int]) -> int:
        """Counts the `INJECTED` lines of shims in the nodes `indexes`. Raises if one has none."""
        fault_counts = {
            index: (self.directory / f"node-{index}.log").read_bytes().count(b"INJECTED ")
            for index in indexes
        }
        if not all(fault_counts.values()):
            raise RuntimeError(f"expected an injected fault on each node, got {fault_counts}")
        return sum(fault_counts.values())

    def count_log_matches(self, text: str) -> int:
        paths = self.directory.glob("node-*.log")
        return sum(path.read_bytes().count(text.encode()) for path in paths)

    def try_command(self, *arguments: object, **environment: str) -> CommandResult:
        command = list(map(str, (CIRRUSKV, *arguments)))
        return subprocess.run(
            command, env=os.environ | environment, capture_output=True, text=True, timeout=180
        )

    def run_command(self, *arguments: object, **environment: str) -> str:
        result = self.try_command(*arguments, **environment)
        if result.returncode != 0:
            raise RuntimeError(f"`{arguments[0]}` exited {result.returncode}: {result.stderr}")
        return result.stdout.strip()

    def try_statements(
        self, statements: str, tenant_name: str = "default", timeout_seconds: float = 15
    ) -> CommandResult:
        options = ("--tenant", tenant_name, "--timeout", timeout_seconds)
        return self.try_command("shell", *options, "-e", statements)

    def get_status(self) -> Any:
        return json.loads(self.try_command("status", "--json").stdout or "{}")

    def is_fully_replicated(self) -> bool:
        return bool(self.get_status().get("fully_replicated"))

    def create_database(self) -> None:
        arguments = ("create", "--replicas", self.replica_count)
        wait_until(lambda: self.try_command(*arguments).returncode == 0, "`cirruskv create`")
        wait_until(self.is_fully_replicated, "full replication")

    def create_two_tenant_database(self) -> None:
        """Starts three nodes of each role, and creates the tenants `quiet` and `noisy`."""
        for first_index, role in ((0, "stateless"), (3, "log"), (6, "storage")):
            self.start_nodes(range(first_index, first_index + 3), role, zone_count=9)
        self.create_database()
        self.run_command("tenant", "create", "quiet", "noisy")
        time.sleep(5)  # The controller may improve the role placement after 3 s.

    def force_recovery(self) -> str | None:
        """Repeats `recover --accept-data-loss`. Returns its error if it is refused for 60 s."""
        for _ in range(30):
            result = self.try_command("recover", "--accept-data-loss")
            time.sleep(2)
            if self.get_status().get("recovery", {}).get("phase") == "complete":
                return None
        if is_refusal(result):
            return result.stderr
        raise TimeoutError(f"the forced recovery is incomplete: {result.stdout}{result.stderr}")

    def open_database(self, timeout_seconds: int = 60) -> Any:
        database = fdb.open(str(self.cluster_file))
        database.options.set_transaction_timeout(timeout_seconds * 1000)
        return database

    def build_shim(self, name: str) -> str:
        """Compiles `<name>.c`, and returns the value for LD_PRELOAD."""
        library = self.directory / f"{name}.so"
        source = SOURCE_DIRECTORY / f"{name}.c"
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library, "-ldl"], check=True)
        return str(library)

    def build_client(self) -> Path:
        program = self.directory / "load_client"
        if not program.exists():
            cache = (BUILD_DIRECTORY / "CMakeCache.txt").read_text()
            (repository,) = re.findall(r"^CMAKE_HOME_DIRECTORY:INTERNAL=(.*)$", cache, re.MULTILINE)
            flags = ["-std=c++20", "-O2", "-pthread", f"-I{repository}/include"]
            flags += [f"-L{BUILD_DIRECTORY}/lib", "-lfdb_c"]
            source = SOURCE_DIRECTORY / "load_client.cpp"
            subprocess.run(["c++", source, *flags, "-o", program], check=True)
        return program

    def start_client(self, mode: str, tenant_name: str, **options: int) -> Process:
        command = [self.build_client(), mode, tenant_name]
        command += [f"{name}={value}" for name, value in options.items()]
        return self.start_process(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def run_client(self, mode: str, tenant_name: str, **options: int) -> None:
        process = self.start_client(mode, tenant_name, **options)
        process.wait()
        if (summary := stop_client(process)).failure_count:
            raise RuntimeError(f"client mode {mode} failed: {summary}")


class NeighborMonitor:
    """Runs transactions in tenant `quiet`, and checks that it is not slowed."""

    def __init__(self, cluster: Cluster, row_count: int = 100) -> None:
        self.cluster = cluster
        self.peak_mib = 0
        self.probe = cluster.start_client("probe", "quiet", thread_count=2, row_count=row_count)
        self.first_generation = cluster.get_status()["generation"]
        self.observe_nodes(1)

    def observe_nodes(self, duration_seconds: float) -> None:
        """Samples peak resident sizes. Kills a node at 1.5 times --memory, like an OOM killer."""
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            time.sleep(0.05)
            for process in self.cluster.nodes.values():
                if process.poll() is not None:
                    continue
                text = Path(f"/proc/{process.pid}/status").read_text()
                if match := re.search(r"VmHWM:\s*(\d+)", text):
                    resident_mib = int(match[1]) // 1024
                    self.peak_mib = max(self.peak_mib, resident_mib)
                    if resident_mib > 1.5 * self.cluster.memory_mib:
                        process.kill()

    def observe_commit(self, transaction: Any, duration_seconds: float) -> Outcome:
        """Commits `transaction` once. The outcome does not depend on the commit's result."""
        commit = transaction.commit()
        self.observe_nodes(duration_seconds)
        if not commit.is_ready():
            return self.collect_outcome("the commit is pending")
        code = get_error_code(commit.wait)
        return self.collect_outcome(f"commit error {code}" if code else "1 commit")

    def observe_clients(self, clients: list[Process], duration_seconds: float) -> tuple[int, int]:
        """Stops `clients` after `duration_seconds`. Returns their success and failure counts."""
        self.observe_nodes(duration_seconds)
        summaries = list(map(stop_client, clients))
        return (
            sum(summary.success_count for summary in summaries),
            sum(summary.failure_count for summary in summaries),
        )

    def collect_outcome(self, noisy_figure: str, has_noisy_progress: bool = True) -> Outcome:
        quiet = stop_client(self.probe)
        generation = self.cluster.get_status().get("generation") or "unknown"
        exit_count = sum(process.poll() is not None for process in self.cluster.nodes.values())
        failures = f", error {quiet.last_error_code}" if quiet.failure_count else ""
        return Outcome(
            has_noisy_progress
            and exit_count == 0
            and self.peak_mib <= self.cluster.memory_mib
            and generation == self.first_generation
            and quiet.failure_count == 0
            and quiet.max_ms < MAX_QUIET_LATENCY_MS,
            f"quiet p99 {quiet.p99_ms:.0f} ms, maximum {quiet.max_ms:.0f} ms{failures}; "
            f"generation {self.first_generation} to {generation}; "
            f"peak {self.peak_mib} of {self.cluster.memory_mib} MiB; {exit_count} nodes exited; "
            f"noisy: {noisy_figure}",
        )


def raise_interruption(signal_number: int, _frame: object) -> NoReturn:
    raise KeyboardInterrupt(signal.Signals(signal_number).name)


def run_scenario(
    scenario: Callable[[Cluster], Outcome], replica_count: int = 3, memory_mib: int = 2048
) -> NoReturn:
    """Prints the result, and exits 0 for PASS, 1 for FAIL or 2 for ERROR."""
    stop_signals = (signal.SIGHUP, signal.SIGINT, signal.SIGTERM)
    try:
        with contextlib.ExitStack() as cleanup:
            directory = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="cirruskv-"))
            cluster = Cluster(Path(directory), replica_count, memory_mib)
            cleanup.callback(cluster.kill_processes)
            for signal_number in stop_signals:
                signal.signal(signal_number, raise_interruption)
                cleanup.callback(signal.signal, signal_number, signal.SIG_IGN)
            _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
            resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
            has_passed, figure = scenario(cluster)
        exit_code = 0 if has_passed else 1
    except BaseException as error:
        traceback.print_exc()
        exit_code, figure = 2, repr(error)
    print(f"{('PASS', 'FAIL', 'ERROR')[exit_code]}: {' '.join(figure.split())}", flush=True)
    os._exit(exit_code)  # Skips the binding's exit handler, which joins the network thread.
