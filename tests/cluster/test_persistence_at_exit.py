"""A storage node writes the commits in its memory to disk when it gets SIGTERM."""

import re
import shutil
import signal

from harness import wait_until


def test_stopped_storage_node_has_the_last_commit_after_the_loss_of_the_log(make_cluster):
    cluster = make_cluster("--stateless-nodes", 3, "--log-nodes", 3, "--storage-nodes", 3)
    cluster.wait_until_healthy()
    cluster.run("shell", "--execute", "set key last")
    # It waits until every replica has the commit.
    cluster.run("verify")
    logs = cluster.find_nodes("log")
    cluster.kill_nodes(*cluster.find_nodes("storage"), signal_number=signal.SIGTERM)
    cluster.kill_nodes(*logs)
    for name in logs:
        shutil.rmtree(cluster.directory / name)

    start = cluster.spawn("local", "start", "--directory", cluster.directory)
    try:
        wait_until(
            lambda: sum(node["alive"] for node in cluster.get_status()["nodes"]) == 9, "9 nodes"
        )

        def accept_plan():
            command = ("recover", "--without-logs")
            plan = re.search(r"--accept-plan (\w+)", cluster.run(*command, check=False).stdout)
            if plan is None:
                return False
            return cluster.run(*command, "--accept-plan", plan[1], check=False).returncode == 0

        wait_until(accept_plan, "an accepted plan")
        assert start.wait(timeout=60) == 0
    finally:
        start.kill()
        start.communicate()
    assert "last" in cluster.run("shell", "--execute", "get key").stdout
