"""The checks of `credential revoke` on real processes."""

from harness import wait_until


def test_revocation_spares_the_credential_of_a_silent_node(make_cluster):
    cluster = make_cluster("--combined-nodes", 4, "--tls")
    cluster.wait_until_healthy()
    node_file = cluster.directory / "node.pem"
    old_file = cluster.directory / "old.pem"
    old_file.write_text(node_file.read_text())
    candidates = set(cluster.find_nodes("storage")) - set(cluster.find_nodes("controller"))
    cluster.kill_nodes(min(candidates))
    cluster.issue_credential("new.pem", "--node").replace(node_file)

    def is_refused_for_silent_node():
        result = cluster.run("credential", "revoke", old_file, check=False)
        assert result.returncode == 1, result.stdout
        return "is silent" in result.stderr

    def try_forced_revocation():
        arguments = ("credential", "revoke", old_file, "--ignore-silent-nodes")
        return cluster.run(*arguments, check=False).returncode == 0

    wait_until(is_refused_for_silent_node, "a refusal that names the silent node")
    wait_until(try_forced_revocation, "a revocation with --ignore-silent-nodes")
