"""Bad input gets a clear error, and neither crashes a server nor changes its data."""

import contextlib
import os
import socket
import struct
import subprocess

import pytest
from harness import (
    LocalCluster,
    find_free_ports,
    get_error_output,
    is_process_running,
    make_command,
    run_cirruskv,
    wait_until,
)


@pytest.fixture
def address():
    return f"127.0.0.1:{find_free_ports(1)}"


@pytest.fixture
def server_arguments(tmp_path, address):
    """The arguments of a sole coordinator, without --listen."""
    cluster_file = tmp_path / "cirruskv.cluster"
    cluster_file.write_text(f"test@{address}\n")
    return ["server", "--cluster-file", cluster_file, "--data-directory", tmp_path / "data"]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (None, "No such file"),
        ("", "found 0 lines"),
        ("127.0.0.1:4500", "has no '@'"),
        ("test@", "no coordinator"),
        ("test@127.0.0.1", "has no port"),
        ("test@127.0.0.1:70000", "between 1 and 65535"),
        ("a b@127.0.0.1:4500", "cluster id 'a b'"),
        ("test@127.0.0.1:4500,127.0.0.1:4500", "listed twice"),
    ],
)
def test_bad_cluster_file(tmp_path, address, content, expected):
    cluster_file = tmp_path / "bad.cluster"
    if content is not None:
        cluster_file.write_text(content)
    server = ["server", "--listen", address, "--data-directory", tmp_path / "data"]
    for command in (server, ["create"], ["status"]):
        output = get_error_output(*command, "--cluster-file", cluster_file)
        assert str(cluster_file) in output
        assert expected in output
    assert not (tmp_path / "data").exists()


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["--memory", "1MiB"], "below the minimum"),
        (["--memory", "much"], "--memory"),
        (["--roles", "log,cache"], "cache"),
        (["--log-level", "INFO"], "INFO not in {debug,error,info,warning}"),
        (["--public-address", "0.0.0.0:4500"], "wildcard"),
        (["--public-address", "localhost"], "has no port"),
    ],
)
def test_bad_server_option(server_arguments, address, arguments, expected):
    assert expected in get_error_output(*server_arguments, "--listen", address, *arguments)


@pytest.mark.parametrize(
    "command",
    [
        "server --memory -1",
        "server --memory 18446744073709551616",
        "server --memory 17EiB",
        "tenant quota shop --storage -1",
        "tenant quota shop --storage -1b",
        "tenant quota shop --storage GB",
        "tenant quota shop --reads-per-second 18446744073709551616",
        "configure --resolvers -18446744073709551615",
        "configure --spare-storage-nodes -1",
        "bench --seed -1",
        "bench --rate nan",
        "create --timeout nan",
        "drain --zone a --timeout 1e300",
    ],
)
def test_number_outside_its_type_is_refused(server_arguments, address, command):
    name, *arguments = command.split()
    prefix = [*server_arguments, "--listen", address] if name == "server" else [name]
    assert get_error_output(*prefix, *arguments).startswith(f"{arguments[-2]}: ")


@pytest.mark.parametrize(
    ("command", "command_path", "argument"),
    [
        ("statsu", "cirruskv", "statsu"),
        ("tenant crate shop", "cirruskv tenant", "crate"),
        ("init --directory secrets --coordinator db1:4500", "cirruskv init", "--coordinator"),
        ("status --jsno yes", "cirruskv status", "--jsno"),
        ("maintenance --zoen db1", "cirruskv maintenance", "--zoen"),
        ("-C a.cluster status", "cirruskv", "-C"),
        ("status [x]", "cirruskv status", "[x]"),
    ],
)
def test_unknown_argument_is_named(command, command_path, argument):
    expected = f"`{command_path}` does not accept the argument '{argument}'\n"
    assert get_error_output(*command.split()).startswith(expected)


def test_missing_option_is_named():
    assert get_error_output("local", "stop").startswith("--directory is required\n")


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("backup start file:///backup --retention 7", "units s, m, h and d"),
        ("backup start file:///backup --retention 1w", "units s, m, h and d"),
        ("backup start file:///backup --retention 1h30m", "units s, m, h and d"),
        ("backup start file:///backup --retention 1.5h", "units s, m, h and d"),
        ("backup start file:///backup --retention 1M", "minutes or months"),
        ("backup start file:///backup --retention 0s", "between 1s and"),
        ("backup start file:///backup --retention 99999999999999999999d", "between 1s and"),
        ("maintenance --zone db1 --duration 2h", "between 1s and 3600s"),
        ("maintenance --zone db1 --duration 3601", "between 1s and 3600s"),
        ("drain db1 --timeout 5m", "without a unit"),
        ("tenant quota shop --storage 1.5GB", "such as 1500MB"),
    ],
)
def test_bad_duration_or_size_names_the_expected_form(command, expected):
    *_, option, value = arguments = command.split()
    output = get_error_output(*arguments)
    assert output.startswith(f"{option}: '{value}' is not") and expected in output


def test_maintenance_takes_a_duration_with_or_without_a_unit(small_cluster):
    small_cluster.wait_until_healthy()
    for duration in ("120", "2m"):
        result = small_cluster.run("maintenance", "--zone", "combined-0", "--duration", duration)
        assert "the next 120 s" in result.stdout


def test_refusals_name_their_remedy(make_cluster):
    cluster = make_cluster("--combined-nodes", 3, "--tls")
    cluster.run("shell", "--execute", "set key value")
    assert "--force" in cluster.run("tenant", "delete", "default", check=False).stderr
    credential = cluster.issue_credential("tenant.pem", "--tenant", "default")
    output = cluster.run("tenant", "list", "--credential", credential, check=False).stderr
    assert "scope administrator, but the credential has the scope tenant-read-write" in output


def test_non_loopback_address_needs_tls_or_insecure(tmp_path, server_arguments, address):
    port = address.split(":")[1]
    arguments = ["--listen", f"0.0.0.0:{port}", "--public-address", address]
    assert "--insecure" in get_error_output(*server_arguments, *arguments)
    assert not (tmp_path / "data").exists()


def test_container_needs_a_zone(server_arguments, address):
    port = address.split(":")[1]
    server = [*server_arguments, "--listen", f"0.0.0.0:{port}", "--public-address", address]
    # The next check refuses this --memory, so the server never listens.
    server += ["--insecure", "--memory", "1MiB"]
    environment = {**os.environ, "container": "podman"}
    assert "needs --zone" in get_error_output(*server, env=environment)
    assert "below the minimum" in get_error_output(*server, "--zone", "db1", env=environment)


def test_data_directory_in_use(server_arguments, tmp_path, address):
    with subprocess.Popen(make_command(*server_arguments, "--listen", address)) as server:
        try:
            wait_until((tmp_path / "data" / "identity.copy").exists, "a formatted directory")
            other_address = f"127.0.0.1:{find_free_ports(1)}"
            output = get_error_output(*server_arguments, "--listen", other_address)
            assert "directory_in_use" in output
            assert str(tmp_path / "data") in output
        finally:
            server.terminate()
    assert server.returncode == 0


def test_create_names_the_missing_coordinator(server_arguments, address):
    output = get_error_output("create", "--cluster-file", server_arguments[2], "--timeout", 0.2)
    assert address in output
    assert "must be running" in output


def test_second_create_is_refused(small_cluster):
    output = get_error_output("create", "--cluster-file", small_cluster.cluster_file)
    assert "cluster_already_exists" in output


def test_wrong_cluster_id(small_cluster, tmp_path, address):
    wrong_file = tmp_path / "wrong.cluster"
    wrong_file.write_text("other@" + small_cluster.cluster_file.read_text().partition("@")[2])
    server = ["server", "--cluster-file", wrong_file, "--listen", address, "--data-directory"]
    assert "wrong_cluster" in get_error_output("tenant", "list", "--cluster-file", wrong_file)
    assert "wrong_cluster" in get_error_output(*server, tmp_path / "new-node")
    assert small_cluster.get_status()["fully_replicated"]

    small_cluster.stop()
    data_directory = small_cluster.directory / "combined-0"
    files = read_files(data_directory)
    assert "belongs to cluster 'local-" in get_error_output(*server, data_directory)
    assert read_files(data_directory) == files


def test_cluster_file_option_overrides_the_environment(small_cluster, tmp_path):
    missing_file = tmp_path / "missing.cluster"
    result = small_cluster.run("tenant", "list", "--cluster-file", missing_file, check=False)
    assert str(missing_file) in result.stderr


def test_newer_disk_format(small_cluster):
    small_cluster.stop()
    # An empty payload under format version 5. The checksum is XXH3 with the version as its seed.
    identity = small_cluster.directory / "combined-1" / "identity"
    identity.write_bytes(struct.pack("<QI", 0x388EC5BD0562E095, 5))
    files = read_files(identity.parent)
    output = get_error_output("local", "start", "--directory", small_cluster.directory)
    assert "format version 5" in output
    assert read_files(identity.parent) == files


@pytest.mark.parametrize(
    "payload",
    [
        b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n",
        struct.pack("<IIIB", 0, 2**32 - 1, 0, 0),
        struct.pack("<IIIB", 0, 3, 0, 0) + b"abc",
        bytes(4096),
    ],
    ids=["http", "oversized", "bad-checksum", "zeros"],
)
def test_malformed_frame_closes_only_its_connection(small_cluster, payload):
    generation = small_cluster.get_status()["generation"]
    with socket.create_connection(("127.0.0.1", small_cluster.base_port), timeout=30) as peer:
        peer.sendall(payload)
        with contextlib.suppress(ConnectionResetError):
            while peer.recv(4096):
                pass
    # Another thread writes the log, so the event can follow the end of the connection.
    wait_until(
        lambda: any(
            event["event"] == "connection_refused"
            for event in small_cluster.read_events("combined-0")
        ),
        "the event connection_refused",
    )
    assert small_cluster.wait_until_healthy()["generation"] == generation


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["--log-nodes", 2], "raise --log-nodes"),
        (["--stateless-nodes", 0], "raise --stateless-nodes"),
        (["--base-port", 65530], "exceeds 65535"),
        (["--replicas", 0], "--replicas"),
    ],
)
def test_bad_local_layout(tmp_path, arguments, expected):
    assert expected in get_error_output("local", "start", "--directory", tmp_path, *arguments)
    assert not list(tmp_path.iterdir())


def test_local_start_on_a_used_port_leaves_no_process_and_can_be_repeated(tmp_path):
    cluster = LocalCluster(tmp_path)
    with socket.create_server(("127.0.0.1", cluster.base_port + 1)):
        arguments = ["--directory", tmp_path, "--combined-nodes", 3]
        output = get_error_output("local", "start", *arguments, "--base-port", cluster.base_port)
        assert "Address already in use" in output
        process_ids = list(map(cluster.get_process_id, cluster.get_node_names()))
        wait_until(lambda: not any(map(is_process_running, process_ids)), "the exit of all nodes")
        try:
            run_cirruskv("local", "start", *arguments, "--base-port", find_free_ports(3))
        finally:
            cluster.stop()


def test_local_stop_needs_a_local_cluster(tmp_path):
    assert "holds no local cluster" in get_error_output("local", "stop", "--directory", tmp_path)
