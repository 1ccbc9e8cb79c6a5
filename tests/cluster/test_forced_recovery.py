"""Forces recoveries from old or lost disks."""

import contextlib
import re
import secrets
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import make_command, wait_until


def copy_running_node(source, destination):
    """The node may rename a temporary file during the copy."""
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns("*.tmp"))


def run_shell(cluster, tenant, script):
    return cluster.run("shell", "--tenant", tenant, "--execute", script).stdout


def wait_until_persisted(cluster):
    """Waits until the tables of every storage node have all earlier commits."""
    marker = secrets.token_urlsafe(24)
    run_shell(cluster, "default", f"set marker {marker}")

    def has_marker(name):
        with contextlib.suppress(FileNotFoundError):
            tables = (cluster.directory / name).rglob("*.table")
            return any(marker.encode() in table.read_bytes() for table in tables)

    names = cluster.find_nodes("storage")
    wait_until(lambda: all(map(has_marker, names)), "a flush of the marker")


@pytest.mark.parametrize(
    ("restarts_all_nodes", "loses_tenant_files"), [(False, False), (True, False), (True, True)]
)
def test_forced_recovery_from_an_old_log_keeps_the_newer_rows(
    make_cluster, tmp_path, restarts_all_nodes, loses_tenant_files
):
    cluster = make_cluster("--stateless-nodes", 5, "--log-nodes", 3, "--storage-nodes", 3)
    cluster.wait_until_healthy()
    run_shell(cluster, "default", "set early before-the-copy")
    cluster.run("tenant", "create", "recovered-files")
    logs = cluster.find_nodes("log")
    copy_running_node(cluster.directory / logs[0], tmp_path / "old-log")
    cluster.run("tenant", "create", "late")
    # The read proves that a storage node has the commit.
    run_shell(cluster, "late", "set key after-the-copy; get key")

    stopped_nodes = logs
    if restarts_all_nodes:
        wait_until_persisted(cluster)
        stopped_nodes = [
            Path(node["data_directory"]).name for node in cluster.get_status()["nodes"]
        ]
    cluster.kill_nodes(*stopped_nodes)
    if loses_tenant_files:
        for directory in cluster.directory.glob("*/tenants"):
            shutil.rmtree(directory)
    for name in logs:
        shutil.rmtree(cluster.directory / name)
    (tmp_path / "old-log").rename(cluster.directory / logs[0])
    restart = cluster.spawn("local", "start", "--directory", cluster.directory)
    try:
        wait_until(
            lambda: sum(node["alive"] for node in cluster.get_status()["nodes"]) == 11, "11 nodes"
        )
        assert not cluster.get_status()["available"]
        options = ["--accept-data-loss"]
        if restarts_all_nodes:
            listing = cluster.run("recover", *options, check=False)
            assert listing.returncode == 1 and "Nothing has changed" in listing.stdout
            refusal = cluster.run("recover", "--accept-plan", "0123abcd", check=False)
            assert "nothing has changed" in refusal.stderr
            options = ["--accept-plan", *re.findall(r"^Plan (\w+):", listing.stdout, re.MULTILINE)]
        output = cluster.run("recover", *options).stdout
        assert "Every change feed starts again" in output
        cluster.wait_until_healthy()
    finally:
        restart.communicate(timeout=120)

    assert "before-the-copy" in run_shell(cluster, "default", "get early")
    assert "recovered-files" not in output
    cluster.run("tenant", "delete", "recovered-files")
    (name,) = set(cluster.run("tenant", "list").stdout.split()) - {"default"}
    if loses_tenant_files:
        assert name.startswith("recovered-")
        assert f"is now named {name}." in output
    else:
        assert name == "late"
    assert "after-the-copy" in run_shell(cluster, name, "get key")
    cluster.run("tenant", "create", "new")
    assert "after-the-copy" not in run_shell(cluster, "new", "get key")
    assert "All replicas agree" in cluster.run("verify").stdout


def test_lost_logs_and_lost_team_each_need_their_own_option(make_cluster):
    cluster = make_cluster("--stateless-nodes", 5, "--log-nodes", 3, "--storage-nodes", 3)
    cluster.wait_until_healthy()
    cluster.run("tenant", "create", "shop")
    logs = cluster.find_nodes("log")
    run_shell(cluster, "shop", "set key stored; get key")

    def replace_disks(names):
        cluster.kill_nodes(*names)
        for name in names:
            shutil.rmtree(cluster.directory / name)
        wait_until(lambda: not cluster.get_status()["available"], "the outage")
        restart = cluster.spawn("local", "start", "--directory", cluster.directory)
        wait_until(
            lambda: sum(node["alive"] for node in cluster.get_status()["nodes"]) == 11, "11 nodes"
        )
        return restart

    restart = replace_disks(logs)
    wait_until(lambda: "--without-logs" in cluster.run("status").stdout, "the advice")
    listing = cluster.run("recover", "--accept-data-loss", "--without-logs", check=False)
    assert listing.returncode == 1 and "Any commits after version" in listing.stdout
    (loss_id,) = re.findall(r"^Loss (\w+)", listing.stdout, re.MULTILINE)
    cluster.run("recover", "--accept-data-loss", "--without-logs", "--accept-loss", loss_id)
    restart.communicate(timeout=120)
    cluster.wait_until_healthy()
    assert "stored" in run_shell(cluster, "shop", "get key")

    restart = replace_disks(cluster.find_nodes("storage"))
    refusal = cluster.run("recover", "--accept-data-loss", "--accept-loss", "shop", check=False)
    assert "8 hexadecimal digits" in refusal.stderr
    listing = cluster.run("recover", "--accept-data-loss", check=False)
    assert listing.returncode == 1 and "    shop\n" in listing.stdout
    (loss_id,) = re.findall(r"--accept-loss (\w+)", listing.stdout)
    cluster.run("recover", "--accept-data-loss", "--accept-loss", loss_id)
    restart.communicate(timeout=120)
    cluster.wait_until_healthy()
    assert "stored" not in run_shell(cluster, "shop", "set next 3; get key")


def test_listing_a_loss_gives_up_no_log(make_cluster):
    cluster = make_cluster("--stateless-nodes", 5, "--log-nodes", 3, "--storage-nodes", 3)
    cluster.wait_until_healthy()
    run_shell(cluster, "default", "set key acknowledged")
    cluster.kill_nodes(*cluster.find_nodes("storage"), *cluster.find_nodes("log"))
    wait_until(lambda: "--without-logs" in cluster.run("status").stdout, "the advice")

    for options in (["--without-logs"], ["--without-logs", "--accept-loss", "0123abcd"]):
        listing = cluster.run("recover", "--accept-data-loss", *options, check=False)
        assert listing.returncode == 1 and "    default\n" in listing.stdout

    cluster.run("local", "start", "--directory", cluster.directory)
    cluster.wait_until_healthy()
    assert "acknowledged" in run_shell(cluster, "default", "get key")


def test_listing_a_loss_beside_an_old_log_gives_up_no_log(make_cluster, tmp_path):
    cluster = make_cluster("--stateless-nodes", 5, "--log-nodes", 3, "--storage-nodes", 3)
    cluster.wait_until_healthy()
    logs = cluster.find_nodes("log")
    names = logs + cluster.find_nodes("storage")
    copy_running_node(cluster.directory / logs[0], tmp_path / "old-log")
    cluster.run("tenant", "create", "late")
    run_shell(cluster, "late", "set key acknowledged")

    cluster.kill_nodes(*names)
    wait_until(lambda: sum(node["alive"] for node in cluster.get_status()["nodes"]) == 5, "5 nodes")
    for name in names:
        (cluster.directory / name).rename(tmp_path / f"current-{name}")
    (tmp_path / "old-log").rename(cluster.directory / logs[0])
    restart = cluster.spawn("local", "start", "--directory", cluster.directory)
    try:
        wait_until(lambda: "restarted with version" in cluster.run("status").stdout, "the old log")
        wait_until(
            lambda: sum(node["alive"] for node in cluster.get_status()["nodes"]) == 11, "11 nodes"
        )
        listing = cluster.run("recover", "--accept-data-loss", check=False)
    finally:
        restart.kill()
        restart.communicate(timeout=120)
    assert listing.returncode == 1 and "Nothing has changed" in listing.stdout

    cluster.kill_nodes(*names)
    for name in names:
        shutil.rmtree(cluster.directory / name)
        (tmp_path / f"current-{name}").rename(cluster.directory / name)
    cluster.run("local", "start", "--directory", cluster.directory)
    cluster.wait_until_healthy()
    assert "acknowledged" in run_shell(cluster, "late", "get key")


def list_loss_ids(listing):
    return re.findall(r"^Loss (\w+)", listing.stdout, re.MULTILINE)


def count_live_nodes(cluster):
    return sum(node["alive"] for node in cluster.get_status()["nodes"])


@contextlib.contextmanager
def restart_stopped_nodes(cluster, node_count):
    """Starts the nodes without waiting for the cluster to become available."""
    restart = cluster.spawn("local", "start", "--directory", cluster.directory)
    try:
        wait_until(lambda: count_live_nodes(cluster) == node_count, f"{node_count} nodes")
        yield
    finally:
        restart.kill()
        restart.communicate(timeout=120)


def test_listing_names_the_tenant_that_old_disks_remove(make_cluster, tmp_path):
    cluster = make_cluster("--stateless-nodes", 5, "--log-nodes", 3, "--storage-nodes", 3)
    cluster.wait_until_healthy()
    names = cluster.find_nodes("log") + cluster.find_nodes("storage")
    for name in names:
        copy_running_node(cluster.directory / name, tmp_path / f"old-{name}")
    cluster.run("tenant", "create", "late")
    run_shell(cluster, "late", "set key acknowledged")

    cluster.kill_nodes(*names)
    wait_until(lambda: count_live_nodes(cluster) == 5, "5 nodes")
    for name in names:
        shutil.rmtree(cluster.directory / name)
        (tmp_path / f"old-{name}").rename(cluster.directory / name)
    with restart_stopped_nodes(cluster, 11):
        listing = cluster.run("recover", "--accept-data-loss", check=False)
        assert listing.returncode == 1 and "This removes the tenant late," in listing.stdout
        cluster.run("recover", "--accept-data-loss", "--accept-loss", *list_loss_ids(listing))
        cluster.wait_until_healthy()
    assert cluster.run("tenant", "list").stdout.split() == ["default"]


def test_outdated_loss_id_does_not_fail_running_clients(make_cluster):
    cluster = make_cluster("--stateless-nodes", 5, "--log-nodes", 3, "--storage-nodes", 3)
    cluster.wait_until_healthy()
    logs = cluster.find_nodes("log")
    with subprocess.Popen(
        make_command("shell"),
        env=cluster.get_environment(),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as client:
        print("get key; set key acknowledged", file=client.stdin, flush=True)
        wait_until(lambda: "acknowledged" in run_shell(cluster, "default", "get key"), "the commit")
        cluster.kill_nodes(*logs)
        wait_until(lambda: "--without-logs" in cluster.run("status").stdout, "the advice")
        listing = cluster.run("recover", "--accept-data-loss", "--without-logs", check=False)

        shutil.rmtree(cluster.directory / logs[0])
        with restart_stopped_nodes(cluster, 11):
            cluster.run("recover", "--accept-data-loss", "--accept-loss", *list_loss_ids(listing))
            cluster.wait_until_healthy()
        output, _ = client.communicate("get key\n", timeout=60)
    assert client.returncode == 0 and "acknowledged" in output, output


def test_loss_id_stays_valid_after_a_restart_of_the_distributor(make_cluster):
    cluster = make_cluster("--stateless-nodes", 5, "--log-nodes", 3, "--storage-nodes", 3)
    cluster.wait_until_healthy()
    run_shell(cluster, "default", "set key stored")
    storage_nodes = cluster.find_nodes("storage")
    cluster.kill_nodes(*storage_nodes)
    wait_until(lambda: count_live_nodes(cluster) == 8, "8 nodes")
    for name in storage_nodes:
        shutil.rmtree(cluster.directory / name)
    with restart_stopped_nodes(cluster, 11):
        listing = cluster.run("recover", "--accept-data-loss", check=False)
    cluster.kill_nodes(*cluster.find_nodes("distributor"))
    wait_until(lambda: count_live_nodes(cluster) == 10, "10 nodes")
    cluster.run("recover", "--accept-data-loss", "--accept-loss", *list_loss_ids(listing))
    assert "stored" not in run_shell(cluster, "default", "set next 3; get key")
