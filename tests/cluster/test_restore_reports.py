"""What a restore tells the operator, and the manual's steps that replace a live tenant."""

import re

from harness import wait_until


def test_restore_reports_the_age_and_the_suspended_expiry(small_cluster, tmp_path):
    def run_shell(statements):
        return small_cluster.run("shell", "--tenant", "shop", "-e", statements).stdout.strip()

    def get_status_text():
        return small_cluster.run("status").stdout

    url = (tmp_path / "backup").as_uri()
    small_cluster.run("tenant", "create", "shop")
    run_shell("set session old 3600000")
    small_cluster.run("backup", "start", url)
    small_cluster.run("backup", "stop")
    run_shell("set session new")

    output = small_cluster.run("restore", url, "--tenant", "shop", "--as", "shop-restored").stdout
    assert re.search(r"the state of \d{4}-.*Z, which is \d+ s old", output)
    assert "cirruskv tenant resume-expiry" in output
    small_cluster.run("tenant", "delete", "--force", "shop")
    assert "resume-expiry" in small_cluster.run("tenant", "clone", "shop-restored", "shop").stdout
    small_cluster.run("tenant", "delete", "--force", "shop-restored")
    assert run_shell("get session") == "old"

    wait_until(lambda: "tenant 'shop' expires until" in get_status_text(), "the problem in status")
    small_cluster.run("tenant", "resume-expiry", "shop")
    wait_until(lambda: "resume-expiry" not in get_status_text(), "the end of the problem")
