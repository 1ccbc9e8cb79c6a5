"""A node with a wrong wall clock misjudges credentials, so the controller must leave it."""

from pathlib import Path

from harness import wait_until


def restart_with_adjustable_clock(cluster, name, monkeypatch):
    """Returns the path of the file that holds the offset of the node's wall clock."""
    offset_path = cluster.directory / f"{name}.clock"
    offset_path.write_text("+0")
    cluster.kill_nodes(name)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))))
        patch.setenv("FAKETIME_TIMESTAMP_FILE", str(offset_path))
        patch.setenv("FAKETIME_CACHE_DURATION", "1")
        patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        cluster.start()
    cluster.wait_until_healthy()
    return offset_path


def test_controller_leaves_a_node_with_a_wrong_clock(make_cluster, monkeypatch):
    cluster = make_cluster("--combined-nodes", 3, "--tls")
    credential = cluster.issue_credential("hour.pem", "--administrator", "--valid-for", "1h")
    offset_paths = {
        name: restart_with_adjustable_clock(cluster, name, monkeypatch)
        for name in cluster.get_node_names()
    }
    (name,) = wait_until(lambda: cluster.find_nodes("controller"), "a controller")
    offset_paths[name].write_text("+2h")

    def has_controller_moved():
        status = cluster.get_status()
        hosts = [node["zone"] for node in status["nodes"] if "controller" in node["roles"]]
        is_clock_named = any("The clock of node" in problem for problem in status["problems"])
        return is_clock_named and hosts and name not in hosts

    wait_until(has_controller_moved, f"a controller on another node than {name}")
    cluster.run("configure", "--resolvers", 2, "--credential", credential)
    cluster.run("tenant", "create", "shop", "--credential", credential)
    assert cluster.run("tenant", "list").stdout.split() == ["default", "shop"]
