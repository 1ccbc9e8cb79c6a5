"""libfdb_c.so against a cluster with TLS. Network options are per process, so each run is one."""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, REPOSITORY, LocalCluster

# Prints the outcome of a read and of a write. The arguments are `option=value` network options.
PROGRAM = """
import os, sys, fdb
fdb.api_version(730)
for option, value in (argument.split("=", 1) for argument in sys.argv[1:]):
    getattr(fdb.options, "set_" + option)(value.encode() if option.endswith("bytes") else value)
for operation in (lambda database: database[b"key"], lambda database: database.set(b"key", b"")):
    try:
        operation(fdb.open())
        print("ok")
    except fdb.FDBError as error:
        print(error.code)
"""

EXIT_DURING_HANDSHAKES = """
import ctypes, threading, time
library = ctypes.CDLL("libfdb_c.so")
library.fdb_select_api_version_impl(730, 730)
library.fdb_setup_network()
for _ in range(200):
    assert library.fdb_create_database(None, ctypes.byref(ctypes.c_void_p())) == 0
threading.Thread(target=library.fdb_run_network, daemon=True).start()
time.sleep(0.03)
print("exiting")
"""

PERMISSION_DENIED = "6000"
INVALID_OPTION_VALUE = "2006"
INVALID_CREDENTIAL = "2107"


@pytest.fixture(scope="module")
def secure_cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("secure"))
    cluster.start("--combined-nodes", 3, "--tls")
    cluster.run("tenant", "create", "shop")
    cluster.issue_credential("writer.pem", "--tenant", "shop")
    cluster.issue_credential("reader.pem", "--tenant", "shop", "--read-only")
    yield cluster
    cluster.stop()


def run_program(cluster, *options, program=PROGRAM, **variables):
    environment = os.environ | variables
    environment["FDB_CLUSTER_FILE"] = cluster.cluster_file
    environment["LD_LIBRARY_PATH"] = BUILD_DIRECTORY / "lib"
    command = [sys.executable, "-c", program, *options]
    return subprocess.check_output(command, env=environment, text=True, timeout=120).split()


def test_credential_comes_from_the_environment_or_an_option(secure_cluster):
    path = secure_cluster.directory / "writer.pem"
    for variable in ("CIRRUSKV_CREDENTIAL", "FDB_TLS_CERTIFICATE_FILE"):
        assert run_program(secure_cluster, **{variable: path}) == ["ok", "ok"]
    for option in (f"tls_cert_path={path}", f"tls_cert_bytes={path.read_text()}"):
        assert run_program(secure_cluster, option) == ["ok", "ok"]


def test_credential_limits_the_tenant_and_the_access(secure_cluster):
    reader = f"tls_cert_path={secure_cluster.directory / 'reader.pem'}"
    assert run_program(secure_cluster, reader) == ["ok", PERMISSION_DENIED]
    assert run_program(secure_cluster, reader, CIRRUSKV_TENANT="default") == [PERMISSION_DENIED] * 2


def test_empty_tenant_variable_fails_the_open(secure_cluster):
    writer = f"tls_cert_path={secure_cluster.directory / 'writer.pem'}"
    assert run_program(secure_cluster, writer, CIRRUSKV_TENANT="") == [INVALID_OPTION_VALUE] * 2


def test_unusable_credential_fails_the_open(secure_cluster):
    assert run_program(secure_cluster, "tls_cert_bytes=not PEM") == [INVALID_CREDENTIAL] * 2


def test_process_exits_during_handshakes_without_stopping_the_network(secure_cluster):
    path = secure_cluster.directory / "writer.pem"
    for _ in range(8):
        output = run_program(
            secure_cluster, program=EXIT_DURING_HANDSHAKES, CIRRUSKV_CREDENTIAL=path
        )
        assert output == ["exiting"]


def build_plugin_host(source_name, cluster, tmp_path):
    """Returns a function that runs a C program which uses OpenSSL and then loads the library."""
    flags = [f"-I{REPOSITORY / 'include'}", "-lssl", "-lcrypto", "-o", tmp_path / "program"]
    source = Path(__file__).parent / "c" / source_name
    compiler = "clang++-19" if source.suffix == ".cpp" else "clang-19"
    subprocess.run([compiler, source, *flags], check=True)
    environment = cluster.get_environment() | {"LD_LIBRARY_PATH": BUILD_DIRECTORY / "lib"}
    return lambda *arguments: subprocess.check_output(
        [tmp_path / "program", *arguments],
        cwd=source.parent,
        env=environment,
        text=True,
        timeout=60,
    )


def test_process_that_used_openssl_first_exits_during_handshakes(secure_cluster, tmp_path):
    run_host = build_plugin_host("exit_during_handshake.c", secure_cluster, tmp_path)
    for delay_microseconds in range(0, 3000, 50):
        run_host(str(delay_microseconds))


def test_process_that_used_openssl_first_exits_during_an_open(secure_cluster, tmp_path):
    run_host = build_plugin_host("exit_during_open.c", secure_cluster, tmp_path)
    for delay_microseconds in range(0, 4000, 50):
        assert run_host(str(delay_microseconds)) == "0\n"


def test_child_of_a_fork_during_handshakes_exits(secure_cluster, tmp_path):
    run_host = build_plugin_host("fork_child_hangs_in_exit.c", secure_cluster, tmp_path)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        run_host()


def test_library_uses_no_openssl_or_libstdcxx_of_its_host(secure_cluster, tmp_path):
    run_host = build_plugin_host("host_with_own_libraries.cpp", secure_cluster, tmp_path)
    assert run_host() == "all checks passed\n"


def test_exit_handler_opens_a_database_without_tls(shared_cluster, tmp_path):
    assert build_plugin_host("exit_during_open.c", shared_cluster, tmp_path)("0") == "0\n"


def test_commit_in_an_exit_handler_completes(secure_cluster, shared_cluster, tmp_path):
    for cluster in (shared_cluster, secure_cluster):
        run_host = build_plugin_host("commit_in_exit_handler.c", cluster, tmp_path)
        assert "key exit: error 0;" in run_host()


def test_missing_credential_is_refused(secure_cluster):
    assert run_program(secure_cluster) == [PERMISSION_DENIED] * 2


def test_tenant_credential_reaches_no_tenant_of_a_recreated_cluster(secure_cluster, tmp_path):
    old_credentials = [
        secure_cluster.directory / "writer.pem",
        secure_cluster.issue_credential("default.pem", "--tenant", "default"),
    ]
    for name in ("cirruskv.cluster", "authority.pem", "node.pem", "administrator.pem"):
        shutil.copy(secure_cluster.directory / name, tmp_path)
    recreated = LocalCluster(tmp_path)
    try:
        recreated.start("--combined-nodes", 3, "--tls")
        # "other" is the first created tenant, as "shop" was in the old cluster.
        for tenant in ("other", "shop"):
            recreated.run("tenant", "create", tenant)
        new_credential = recreated.issue_credential("new.pem", "--tenant", "shop")
        assert run_program(recreated, CIRRUSKV_CREDENTIAL=new_credential) == ["ok", "ok"]
        for path in old_credentials:
            for tenant in ("default", "other", "shop"):
                outcomes = run_program(recreated, CIRRUSKV_CREDENTIAL=path, CIRRUSKV_TENANT=tenant)
                assert outcomes == [PERMISSION_DENIED] * 2, f"{path.name} in tenant {tenant}"
    finally:
        recreated.stop()


# A write lease blocks each open() of the file, as a stalled volume does.
READS_BESIDE_LEASE = """
import fcntl, os, signal, time, fdb
fdb.api_version(730)
database = fdb.open()
database[b"key"]
signal.signal(signal.SIGIO, signal.SIG_IGN)
descriptor = os.open(os.environ["CIRRUSKV_CREDENTIAL"], os.O_RDWR)
while True:
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        break
    except BlockingIOError:
        pass
while fcntl.fcntl(descriptor, fcntl.F_GETLEASE) == fcntl.F_WRLCK:
    time.sleep(0.05)
database[b"key"]
print(next(line for line in open("/proc/locks") if f" {os.getpid()} " in line).split()[2])
"""


def test_read_succeeds_while_reload_of_credential_blocks(secure_cluster, tmp_path):
    path = tmp_path / "credential.pem"
    shutil.copy(secure_cluster.issue_credential("leased.pem", "--tenant", "shop"), path)
    output = run_program(secure_cluster, program=READS_BESIDE_LEASE, CIRRUSKV_CREDENTIAL=str(path))
    assert output == ["BREAKING"]


def test_expired_credential_is_named_on_stderr(secure_cluster, capfd):
    path = secure_cluster.issue_credential("brief.pem", "--tenant", "shop", "--valid-for", "1s")
    time.sleep(2)
    assert run_program(secure_cluster, CIRRUSKV_CREDENTIAL=str(path))[0] == INVALID_CREDENTIAL
    assert "has expired" in capfd.readouterr().err
