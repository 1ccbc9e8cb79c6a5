"""The warnings of the client library must not damage its application."""

import os
import subprocess
import sys

import pytest
from harness import BUILD_DIRECTORY, find_free_ports, run_cirruskv

# The library checks the credential file every second, and warns of the damaged one.
APPLICATION = """
import os, signal, time
import fdb
fdb.api_version(730)
database = fdb.open()
database.create_transaction().get_read_version()
time.sleep(0.5)
{statements}
open(os.environ["CIRRUSKV_CREDENTIAL"], "w").close()
time.sleep({duration_seconds})
"""


@pytest.fixture
def start_application(tmp_path):
    address = f"127.0.0.1:{find_free_ports(1)}"
    run_cirruskv("init", "--directory", tmp_path, "--coordinators", address)
    environment = os.environ | {
        "FDB_CLUSTER_FILE": str(tmp_path / "cirruskv.cluster"),
        "CIRRUSKV_CREDENTIAL": str(tmp_path / "administrator.pem"),
        "LD_LIBRARY_PATH": str(BUILD_DIRECTORY / "lib"),
    }

    def start_process(statements, duration_seconds=3):
        program = APPLICATION.format(statements=statements, duration_seconds=duration_seconds)
        command = [sys.executable, "-c", program]
        return subprocess.Popen(command, env=environment, cwd=tmp_path, stderr=subprocess.PIPE)

    return start_process


def test_warning_reaches_the_standard_error(start_application):
    with start_application("", duration_seconds=60) as application:
        line = application.stderr.readline()
        application.kill()
    assert b"credential_not_reloaded" in line


def test_warning_to_a_closed_pipe_raises_no_signal(start_application):
    with start_application("signal.signal(signal.SIGPIPE, signal.SIG_DFL)") as application:
        application.stderr.close()
    assert application.returncode == 0


FILL_PIPE_AND_READ = """
import fcntl
os.write(2, bytes(fcntl.fcntl(2, fcntl.F_GETPIPE_SZ)))
open(os.environ["CIRRUSKV_CREDENTIAL"], "w").close()
time.sleep(3)
database.options.set_transaction_timeout(100)
try:
    database.get(b"key")
except fdb.FDBError as error:
    raise SystemExit(error.code != 1031)
"""


def test_warning_to_a_full_pipe_does_not_block_a_timeout(start_application):
    with start_application(FILL_PIPE_AND_READ) as application:
        try:
            assert application.wait(timeout=30) == 0
        finally:
            application.kill()


def test_warning_does_not_enter_a_file_that_reuses_the_descriptor(start_application, tmp_path):
    statements = "os.dup2(os.open('data', os.O_WRONLY | os.O_CREAT), 2)"
    with start_application(statements) as application:
        assert application.wait() == 0
    assert (tmp_path / "data").read_bytes() == b""


OPEN_WITHOUT_CREDENTIAL = """
import fcntl, os, signal
import fdb
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
fdb.api_version(730)
{statements}
try:
    fdb.open()
except fdb.FDBError:
    os._exit(0)
os._exit(1)
"""


@pytest.mark.parametrize("is_full", [False, True], ids=["closed", "full"])
def test_credential_error_to_an_unusable_pipe_fails_only_the_open(tmp_path, is_full):
    (tmp_path / "cluster").write_text(f"unused@127.0.0.1:{find_free_ports(1)}\n")
    environment = os.environ | {
        "FDB_CLUSTER_FILE": str(tmp_path / "cluster"),
        "CIRRUSKV_CREDENTIAL": str(tmp_path / "missing.pem"),
        "LD_LIBRARY_PATH": str(BUILD_DIRECTORY / "lib"),
    }
    fill_pipe = "os.write(2, bytes(fcntl.fcntl(2, fcntl.F_GETPIPE_SZ)))"
    program = OPEN_WITHOUT_CREDENTIAL.format(statements=fill_pipe if is_full else "")
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb") as writer:
        if not is_full:
            reader.close()
        command = [sys.executable, "-c", program]
        subprocess.run(command, env=environment, stderr=writer, timeout=60, check=True)
