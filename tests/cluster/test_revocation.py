"""The checks of `credential revoke` on real processes."""

import fcntl
import signal
import subprocess
from pathlib import Path

from harness import LocalCluster, wait_until


def create_certificate(directory, name, subject, *options, curve="P-256"):
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", f"ec_paramgen_curve:{curve}"]
    command += ["-nodes", "-subj", subject, "-keyout", f"{name}.key", "-out", f"{name}.crt"]
    subprocess.run([*command, *options], cwd=directory, check=True)


def issue_external_credential(directory, name, scope, serial_id, curve="P-256"):
    """Writes `<name>.pem`, signed by the `ca.key` in `directory`."""
    options = ["-CA", "ca.crt", "-CAkey", "ca.key", "-set_serial", f"0x{serial_id}"]
    options += ["-addext", "basicConstraints=critical,CA:FALSE"]
    create_certificate(directory, name, f"/OU={scope}/CN={name}", *options, curve=curve)
    parts = (f"{name}.crt", f"{name}.key", "ca.crt")
    path = directory / f"{name}.pem"
    path.write_text("".join((directory / part).read_text() for part in parts))
    path.chmod(0o600)
    return path


def test_revocation_spares_both_ids_of_an_external_node_credential(make_cluster):
    cluster = make_cluster("--combined-nodes", 3, "--tls")
    cluster.stop()
    directory = cluster.directory
    serial_id = "3c4fcf098815f7ab"
    create_certificate(directory, "ca", "/CN=Example CA")
    node_file = issue_external_credential(directory, "node", "node", serial_id)
    issue_external_credential(directory, "administrator", "administrator", "2b7e151628aed2a6")
    unused_file = issue_external_credential(directory, "unused", "administrator", "6bc1bee22e40")
    cluster.start()
    cluster.wait_until_healthy()

    unique_id = cluster.run("credential", "show", node_file).stdout.split()[1].rstrip(",")
    assert unique_id != serial_id
    for target in (node_file, unique_id, serial_id):
        result = cluster.run("credential", "revoke", target, check=False)
        assert result.returncode == 1, result.stdout
        assert "node 127.0.0.1:" in result.stderr and "older" not in result.stderr
    cluster.run("credential", "revoke", unused_file)


def test_nodes_keep_their_credential_if_tls_cannot_use_its_replacement(make_cluster):
    cluster = make_cluster("--combined-nodes", 1, "--replicas", 1, "--tls")
    for name in ("ca.crt", "ca.key"):
        (cluster.directory / name).symlink_to("authority.pem")
    path = issue_external_credential(cluster.directory, "renewed", "node", "1f", curve="secp256k1")
    path.rename(cluster.directory / "node.pem")
    log_path = cluster.directory / "combined-0.log"
    wait_until(lambda: "_reloaded" in log_path.read_text(), "an attempt to reload")
    assert "cannot complete a TLS 1.3 handshake" in log_path.read_text()
    cluster.run("shell", "-e", "set key value")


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


def revoke_beside_paused_generation(cluster: LocalCluster, credential: Path) -> str:
    """Returns the error output of the command, which must fail."""
    cluster.wait_until_healthy()
    # Without the logs, the controller cannot replace the generation.
    paused_nodes = {*cluster.find_nodes("sequencer"), *cluster.find_nodes("log")}
    # The command's start takes about as long as the controller's failure detection. It opens
    # `credential` once it is connected, and a write lease blocks that call until the pause.
    try:
        with credential.open() as leased_file:
            fcntl.fcntl(leased_file, fcntl.F_SETSIG, signal.SIGURG)  # Ignored, unlike SIGIO.
            fcntl.fcntl(leased_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            command = cluster.spawn("credential", "revoke", credential)
            wait_until(
                lambda: fcntl.fcntl(leased_file, fcntl.F_GETLEASE) != fcntl.F_WRLCK,
                "the command opens the credential",
            )
            for name in paused_nodes:
                cluster.signal_node(name, signal.SIGSTOP)
        output, error_output = command.communicate(timeout=180)
    finally:
        for name in paused_nodes:
            cluster.signal_node(name, signal.SIGCONT)
    assert command.returncode == 1 and "Revoked" not in output, output
    return str(error_output)


def test_revocation_fails_until_the_generation_has_it(make_cluster):
    cluster = make_cluster("--stateless-nodes", 8, "--log-nodes", 3, "--storage-nodes", 3, "--tls")
    cluster.wait_until_healthy()
    credential = cluster.issue_credential("revoked.pem", "--administrator")
    cluster.run("tenant", "create", "before", "--credential", credential)

    # A controller that has already detected the pause records nothing, which proves nothing.
    for _ in range(5):
        error_output = revoke_beside_paused_generation(cluster, credential)
        if "the revocation is recorded" in error_output:
            break
        assert "has not applied" in error_output or "may not have applied" in error_output
    assert "the revocation is recorded" in error_output
    assert "may still accept the credentials" in error_output

    def is_credential_refused() -> bool:
        result = cluster.run("tenant", "list", "--credential", credential, check=False)
        return result.returncode == 1 and "revoked" in result.stderr

    cluster.wait_until_healthy()
    wait_until(is_credential_refused, "a refusal without a repetition of the command")
    assert "Revoked" in cluster.run("credential", "revoke", credential).stdout
    result = cluster.run("tenant", "create", "after", "--credential", credential, check=False)
    assert result.returncode == 1 and "revoked" in result.stderr, result.stderr
    assert cluster.run("tenant", "list").stdout.split() == ["before", "default"]
