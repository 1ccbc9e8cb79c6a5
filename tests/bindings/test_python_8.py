"""The Python binding of FoundationDB 8, which has no tenant calls. Each run is a process."""

import subprocess
import sys

import pytest
from harness import REPOSITORY

TRANSACTIONS = """
import threading
watch = database.get_and_watch(b"output")[1]

@fdb.transactional
def append_byte(tr):
    tr[b"output"] = (tr[b"output"].value or tr[b"input"].value) + b"+"

threads = [threading.Thread(target=append_byte, args=(database,)) for _ in range(8)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
watch.wait()
directory = fdb.directory.create_or_open(database, ("rows",))
database[directory.pack((1,))] = b"row"
assert [row.value for row in database[directory.range()]] == [b"row"]
"""

SPLIT_POINTS = """
import os, time
for index in range(100):
    database[b"key%03d" % index] = os.urandom(90_000)

def get_points(limit):
    tr = database.create_transaction()
    return tr.get_range_split_points(b"a", b"z", 10**6, limit).wait()

# Each call is a new estimate, which may lack the latest writes. No call may exceed its limit.
for limit in (-1, 0, 1, 2, 2**31 - 1):
    points = []
    while len(points) < (limit + 2 if 0 <= limit <= 2 else 6):
        time.sleep(0.1)
        points = get_points(limit)
        assert limit < 0 or len(points) <= limit + 2, points
        assert points == sorted(set(points)) and (points[0], points[-1]) == (b"a", b"z"), points
"""

CHANGE_DATA_CAPTURE = """
try:
    database.register_cdc_stream(b"stream", b"a", b"z").wait()
except fdb.FDBError as error:
    print(error.code)
"""


@pytest.fixture(scope="module")
def binding_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("python-binding-8")
    command = [sys.executable, "-m", "pip", "install", "--target", directory, "foundationdb==8.0.1"]
    subprocess.run(command, check=True)
    return directory


@pytest.fixture
def run_program(binding_directory, client_environment):
    def run_statements(statements, api_version=800):
        prologue = "import fdb\nassert fdb.__version__ == '8.0.1'\n"
        prologue += f"fdb.api_version({api_version})\ndatabase = fdb.open()\n"
        environment = client_environment | {"PYTHONPATH": str(binding_directory)}
        command = [sys.executable, "-c", prologue + statements]
        return subprocess.check_output(command, env=environment, text=True, timeout=120)

    return run_statements


@pytest.mark.parametrize("api_version", [730, 800])
def test_transactions_use_the_tenant_of_the_environment(run_program, tenant, api_version):
    tenant[b"input"] = b"value"
    run_program(TRANSACTIONS, api_version)
    assert tenant[b"output"] == b"value" + b"+" * 8


def test_first_program_in_the_docs_runs(binding_directory, client_environment):
    page = (REPOSITORY / "docs" / "client.md").read_text()
    command = [sys.executable, "-c", page.split("```python\n")[1].split("```")[0]]
    environment = client_environment | {"PYTHONPATH": str(binding_directory)}
    assert subprocess.check_output(command, env=environment, text=True) == "True\n"


def test_split_points_obey_their_limit(run_program):
    run_program(SPLIT_POINTS)


def test_change_data_capture_is_unsupported(run_program):
    assert run_program(CHANGE_DATA_CAPTURE) == "2108\n"
