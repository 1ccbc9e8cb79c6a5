"""Restores disk snapshots as docs/disaster-recovery.md describes."""

import re
import shutil
import subprocess
import sys
import urllib.error
import urllib.request

import pytest
from harness import BUILD_DIRECTORY, get_error_output, make_command, run_cirruskv, wait_until


def run_shell(cluster, script):
    return cluster.run("shell", "--execute", script).stdout


def take_snapshots(cluster, names):
    cluster.kill_nodes(*cluster.get_node_names())
    for name in names:
        shutil.copytree(cluster.directory / name, cluster.directory / "snapshots" / name)
    cluster.start()


def restore_snapshots(cluster):
    """Stops all nodes, and marks each restored directory with the id of the first."""
    names = cluster.get_node_names()
    cluster.kill_nodes(*names)
    id_arguments = ()
    for name in names:
        directory = cluster.directory / name
        shutil.rmtree(directory)
        (cluster.directory / "snapshots" / name).rename(directory)
        result = run_cirruskv("mark-restored", "--data-directory", directory, *id_arguments)
        id_arguments = ("--id", re.search(r"--id (\w+)", result.stdout)[1])
    return id_arguments[1]


def test_restore_serves_the_snapshots_once_its_plan_is_accepted(make_cluster):
    cluster = make_cluster("--combined-nodes", 3, "--tls")
    run_shell(cluster, "set key before-the-snapshots")
    take_snapshots(cluster, cluster.get_node_names())
    run_shell(cluster, "set key after-the-snapshots")
    restore_id = restore_snapshots(cluster)
    assert "Any commits after version" in cluster.start_after_restore()
    assert "before-the-snapshots" in run_shell(cluster, "get key")

    name = cluster.get_node_names()[0]
    arguments = ("mark-restored", "--data-directory", cluster.directory / name, "--id", restore_id)
    assert "in use" in get_error_output(*arguments)
    cluster.wait_until_healthy()
    cluster.kill_nodes(name)
    assert "each restore needs a new id" in get_error_output(*arguments)
    cluster.start()
    cluster.wait_until_healthy()


def test_bad_arguments_change_nothing(small_cluster, tmp_path):
    name = small_cluster.get_node_names()[0]
    directory = small_cluster.directory / name
    small_cluster.kill_nodes(name)
    identity = (directory / "identity").read_bytes()
    for text in ("", "0", "-1", "0x1f", "restore", "1" * 17):
        error = get_error_output("mark-restored", "--data-directory", directory, f"--id={text}")
        assert "--id" in error
    assert (directory / "identity").read_bytes() == identity

    assert "absent" in get_error_output("mark-restored", "--data-directory", tmp_path / "absent")
    (tmp_path / "empty").mkdir()
    error = get_error_output("mark-restored", "--data-directory", tmp_path / "empty")
    assert "is not a node's data directory" in error
    assert not any((tmp_path / "empty").iterdir())


def test_incarnation_file_of_a_forced_change_refuses_older_snapshots(small_cluster, tmp_path):
    cluster = small_cluster
    take_snapshots(cluster, cluster.get_node_names())
    # No server and no client writes beside this copy of the cluster file.
    (tmp_path / "client").mkdir()
    client_file = shutil.copy(cluster.cluster_file, tmp_path / "client")
    incarnation_file = tmp_path / "client" / "cirruskv.cluster.incarnation"
    coordinators = cluster.get_status()["coordinators"]
    cluster.run(
        "force-coordinators", "--cluster-file", client_file, "--accept-data-loss", *coordinators
    )
    assert re.fullmatch(r"\w+:\w+:pending\n", incarnation_file.read_text())
    write_key = ("shell", "--cluster-file", client_file, "--execute", "set key value")
    cluster.run(*write_key)
    server_file = cluster.directory / incarnation_file.name
    expected_text = incarnation_file.read_text().replace(":pending", "")
    wait_until(lambda: server_file.read_text() == expected_text, "the servers' incarnation")
    shutil.copy(server_file, incarnation_file)

    restore_snapshots(cluster)
    server_file.unlink()  # `local start` is a client too.
    cluster.start_after_restore()
    assert "delete the .incarnation file" in get_error_output(*write_key)
    incarnation_file.write_text("damaged")
    assert str(incarnation_file) in get_error_output(*write_key)
    assert "value" not in run_shell(cluster, "get key")
    incarnation_file.unlink()
    cluster.run(*write_key)


READING_CLIENT = """
import sys, fdb
fdb.api_version(730)
try:
    print(fdb.open(sys.argv[1])[b"key"].decode())
except fdb.FDBError as error:
    print(error.code)
"""


def test_client_that_cannot_write_beside_its_cluster_file_refuses_older_snapshots(
    small_cluster, tmp_path
):
    cluster = small_cluster
    run_shell(cluster, "set key old")
    take_snapshots(cluster, cluster.get_node_names())
    # Even root cannot create the temporary file of PATH.incarnation, whose name is too long.
    client_file = shutil.copy(cluster.cluster_file, tmp_path / ("c" * 243))
    state_directory = tmp_path / "state"

    def read_key(state_home=state_directory):
        environment = cluster.get_environment() | {
            "LD_LIBRARY_PATH": str(BUILD_DIRECTORY / "lib"),
            "XDG_STATE_HOME": str(state_home),
        }
        command = [sys.executable, "-c", READING_CLIENT, client_file]
        return subprocess.run(
            command, env=environment, capture_output=True, text=True, check=True, timeout=60
        )

    assert read_key().stdout == "old\n"
    assert not state_directory.exists(), "the first incarnation has no ancestor to refuse"
    cluster.run("force-coordinators", "--accept-data-loss", *cluster.get_status()["coordinators"])
    run_shell(cluster, "set key new")
    assert "incarnation_not_stored" in read_key(state_home="/dev/null").stderr
    assert read_key().stdout == "new\n"

    restore_snapshots(cluster)
    (cluster.directory / "cirruskv.cluster.incarnation").unlink()
    cluster.start_after_restore()
    assert read_key().stdout == "10230\n"
    shutil.rmtree(state_directory)
    assert read_key().stdout == "old\n"


def request_page(port, path):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return None, str(error)


@pytest.fixture
def start_late_node(small_cluster, tmp_path):
    """Starts a node outside `cirruskv local`, and returns its process and its metrics port."""
    port = small_cluster.base_port + small_cluster.PORT_COUNT - 2
    (tmp_path / "late").mkdir()
    command = make_command(
        *("server", "--cluster-file", shutil.copy(small_cluster.cluster_file, tmp_path / "late")),
        *("--listen", f"127.0.0.1:{port}", "--metrics-listen", f"127.0.0.1:{port + 1}"),
        *("--zone", "late", "--data-directory", tmp_path / "late" / "data"),
    )
    processes = []

    def start_node():
        processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        return processes[-1], port + 1

    yield start_node
    for process in processes:
        process.kill()
        process.wait()


def test_fenced_node_reports_its_fence_at_the_health_endpoint(
    small_cluster, start_late_node, tmp_path
):
    take_snapshots(small_cluster, small_cluster.get_node_names())
    process, port = start_late_node()
    wait_until(lambda: request_page(port, "/health")[0] == 200, "a healthy late node")
    # The node is healthy before it has stored its first view, which names the zones.
    zone = small_cluster.get_node_names()[0].encode()
    wait_until(lambda: zone in (tmp_path / "late/data/identity").read_bytes(), "a stored view")
    process.terminate()
    process.wait()
    restore_snapshots(small_cluster)
    small_cluster.start_after_restore()

    # The second start reads the fence from the disk.
    for _ in range(2):
        process, port = start_late_node()
        wait_until(lambda port=port: "is fenced" in request_page(port, "/health")[1], "the fence")
        assert request_page(port, "/health")[0] == 503
        assert "cirruskv_node_healthy 0" in request_page(port, "/metrics")[1]
        process.terminate()
        assert process.wait(timeout=30) == 0
        small_cluster.stop()
