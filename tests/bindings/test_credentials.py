"""The official Python binding, unchanged, with a tenant's credential in its environment."""

import subprocess
import sys

import pytest
from harness import BUILD_DIRECTORY, LocalCluster

PERMISSION_DENIED = "6000"

# Evaluates one expression per input line, and prints its value or its error code.
INTERPRETER = """
import sys, fdb
fdb.api_version(730)
database = fdb.open()
database.options.set_transaction_timeout(60_000)
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except fdb.FDBError as error:
        print(error.code, flush=True)
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("credentials"))
    cluster.start("--combined-nodes", 3, "--tls")
    cluster.run("tenant", "create", "shop", "other")
    yield cluster
    cluster.stop()


@pytest.fixture
def start_application(cluster, tmp_path):
    """Yields a function that issues a credential, and returns an evaluator that uses it."""
    processes = []

    def start(name, *scope):
        path = tmp_path / name
        authority = cluster.directory / "authority.pem"
        cluster.run("credential", "issue", "--authority", authority, "--output", path, *scope)
        environment = cluster.get_environment() | {
            "CIRRUSKV_CREDENTIAL": str(path),
            "LD_LIBRARY_PATH": str(BUILD_DIRECTORY / "lib"),
        }
        process = subprocess.Popen(
            [sys.executable, "-c", INTERPRETER],
            env=environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        processes.append(process)

        def evaluate(expression):
            print(expression, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        return evaluate

    yield start
    for process in processes:
        process.kill()
        process.communicate()


def test_credential_selects_and_confines_the_tenant(start_application):
    write = start_application("writer.pem", "--tenant", "shop")
    read = start_application("reader.pem", "--tenant", "shop", "--read-only")
    assert write("database.set(b'key', b'value')") == "None"
    assert read("database.open_tenant(b'shop')[b'key']") == "b'value'"
    assert read("database.set(b'key', b'other')") == PERMISSION_DENIED
    for evaluate in (write, read):
        assert evaluate("database.open_tenant(b'other')[b'key']") == PERMISSION_DENIED
        assert (
            evaluate("fdb.tenant_management.create_tenant(database, b'new')") == PERMISSION_DENIED
        )


def test_revocation_fails_a_waiting_watch_and_later_transactions(
    cluster, start_application, tmp_path
):
    evaluate = start_application("revoked.pem", "--tenant", "shop")
    assert evaluate("bool(watches := [database.get_and_watch(b'watched')[1]])") == "True"
    cluster.run("credential", "revoke", tmp_path / "revoked.pem")
    assert evaluate("watches[0].wait()") == PERMISSION_DENIED
    assert evaluate("database[b'key']") == PERMISSION_DENIED
    assert evaluate("database.set(b'key', b'late')") == PERMISSION_DENIED
