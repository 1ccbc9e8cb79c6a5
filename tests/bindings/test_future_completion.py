"""No future stays pending when its transaction, its handles or the network thread end."""

import subprocess
import sys
import threading

import pytest
from test_python import TENANT_MAP_PREFIX, expect_error

TENANT_NOT_EMPTY = 2133

PROLOGUE = """
import gc, os, queue, signal, threading
import fdb

fdb.api_version(730)
fdb.impl.init()
database = fdb.impl.create_database(None)
watch = database.get_and_watch(b"key")[1]
callback_event = threading.Event()
watch.on_ready(lambda _: callback_event.set())

def get_error_code(operation):
    try:
        operation()
    except fdb.FDBError as error:
        return error.code

def get_error_codes():
    operations = (watch.wait, lambda: database[b"key"], lambda: database.set(b"a", b"b"), fdb.open)
    return set(map(get_error_code, operations))
"""

STOP_NETWORK = """
read_only_transaction = database.create_transaction()
read_only_transaction[b"key"].wait()
fdb.impl._capi.fdb_stop_network()
fdb.impl._network_thread.join()
assert get_error_code(read_only_transaction.commit().wait) == 10310
callback_event.wait()
assert get_error_codes() == {10310}
"""

FORK = """
child_id = os.fork()
if child_id == 0:
    signal.alarm(30)
    raise SystemExit(get_error_codes() != {10311} or callback_event.is_set())
assert os.waitpid(child_id, 0)[1] == 0
database[b"key"] = b"changed"
watch.wait()
"""

FORK_IN_CALLBACK = """
results = queue.Queue()

def commit_and_fork(_):
    transaction = database.create_transaction()
    transaction.add(b"count", b"\\x01")
    commit = transaction.commit()
    child_id = os.fork()
    signal.alarm(0 if child_id else 30)
    results.put((transaction, commit, child_id))

watch.on_ready(commit_and_fork)
database[b"key"] = b"changed"
_, commit, child_id = results.get()
assert os.waitpid(child_id, 0)[1] == 0
commit.wait()
assert database[b"count"] == b"\\x01"
"""

EXIT_WITH_WAITING_THREAD = """
watch.on_ready(lambda _: os._exit(1))
"""

# The class has globals of its own, so its instance is in no reference cycle, and the binding
# destroys the handles only after __del__ has returned.
SESSION_MODULE = """
class Session:
    def __init__(self, database):
        transaction = database.create_transaction()
        transaction[b"key"].wait()
        self.operations = [
            lambda: database.clear(b"key"),
            lambda: transaction.commit().wait(),
            database.get_and_watch(b"key")[1].wait,
        ]

    def __del__(self):
        for operation in self.operations:
            try:
                operation()
            except Exception as error:
                print(error.code, flush=True)
"""

WAIT_IN_FINALIZER = """
import fdb, sessions
fdb.api_version(730)
session = sessions.Session(fdb.open())
"""

# The handler runs after the binding's. Its last wait must not run the watch's earlier callbacks.
WAIT_IN_EXIT_HANDLER = f"""
import atexit, sessions
open_sessions = []
atexit.register(open_sessions.clear)
{PROLOGUE}
{EXIT_WITH_WAITING_THREAD}
open_sessions.append(sessions.Session(database))
open_sessions[0].operations[-1] = watch.wait
"""

# The instance is in a reference cycle through its class's globals, so the garbage collector first
# runs the binding's Database.__del__, which destroys the handle and keeps the pointer.
USE_DATABASE_IN_FINALIZER = """
import fdb
fdb.api_version(730)
database = fdb.open()
class Lease:
    def __init__(self, database):
        self.database = database
        database[b"lease"] = b"1"
    def __del__(self):
        try:
            del self.database[b"lease"]
        except Exception as error:
            print(error.code, flush=True)
lease = Lease(database)
"""

# Explicit calls make the order independent of the garbage collector's.
DESTROY_HANDLES_AFTER_STOP = """
tenant = database.open_tenant(os.environ["CIRRUSKV_TENANT"].encode())
transaction = tenant.create_transaction()
value = transaction[b"key"]
fdb.impl._stop_on_exit()
for handle in (database, tenant, transaction.snapshot, value, watch):
    handle.__del__()
"""

# The handler runs after the binding's.
POLL_IN_EXIT_HANDLER = f"""
import atexit

@atexit.register
def poll_on_both_threads():
    print(watch.is_ready(), get_error_code(watch.wait))
    poll_event.set()
    thread.join()
{PROLOGUE}
def poll_watch():
    poll_event.wait()
    print(watch.is_ready())

poll_event = threading.Event()
thread = threading.Thread(target=poll_watch, daemon=True)
thread.start()
"""

OPEN_TENANTS_AFTER_STOP = """
fdb.impl._stop_on_exit()
assert len({database.open_tenant(b"%d" % index).tpointer for index in range(100)}) == 1
"""

DESCRIPTOR_LIMIT = """
import ctypes, resource
library = ctypes.CDLL("libfdb_c.so")
library.fdb_select_api_version_impl(730, 730)
limits = resource.getrlimit(resource.RLIMIT_NOFILE)
for descriptor_count in (3, 4, 5):
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_count, limits[1]))
    assert library.fdb_setup_network() == 1510
resource.setrlimit(resource.RLIMIT_NOFILE, limits)
assert library.fdb_setup_network() == 0
"""

THREAD_LIMIT = """
import resource, tempfile
with open(os.environ["FDB_CLUSTER_FILE"]) as original, tempfile.NamedTemporaryFile("w") as copy:
    print(original.read().replace("127.0.0.1", "localhost"), file=copy, flush=True)
    if os.getuid() == 0:  # The limit does not apply to root.
        os.chown(copy.name, 65534, 65534)
        os.setuid(65534)
    resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
    named_database = fdb.open(copy.name)
    named_database.options.set_transaction_timeout(500)
    assert get_error_code(lambda: named_database[b"key"]) == 1031
os._exit(0)
"""

# A thread-local value survives only if the thread keeps its Python thread state. The creation of
# one takes a lock that the child of a concurrent os.fork() may wait for forever.
THREAD_STATES = """
local = threading.local()
counts = queue.Queue()
def count_callback(_):
    local.count = getattr(local, "count", 0) + 1
    counts.put(local.count)
def run_callbacks():
    for _ in range(4):
        _, changed = database.get_and_watch(b"counted")
        changed.on_ready(count_callback)
        database[b"counted"] = os.urandom(8)
        seen_counts.append(counts.get(timeout=50))
for _ in range(3):
    seen_counts = []
    thread = threading.Thread(target=run_callbacks)
    thread.start()
    thread.join()
    assert seen_counts[-1] >= 4, seen_counts
"""

DESTROY_DATABASE = """
del database
gc.collect()
fdb.open()[b"key"] = b"changed"
watch.wait()
callback_event.wait()
"""


@pytest.mark.parametrize(
    "program", [STOP_NETWORK, FORK, DESTROY_DATABASE], ids=["stop", "fork", "destroy"]
)
@pytest.mark.parametrize("thread_count", ["1", "3"])
def test_pending_and_later_futures_complete(client_environment, program, thread_count):
    client_environment["FDB_NETWORK_OPTION_CLIENT_THREADS_PER_VERSION"] = thread_count
    command = [sys.executable, "-c", PROLOGUE + program]
    result = subprocess.run(command, env=client_environment, capture_output=True, timeout=60)
    assert result.returncode == 0, result.stderr.decode()


@pytest.mark.parametrize(
    "program",
    [
        PROLOGUE + FORK_IN_CALLBACK,
        PROLOGUE + EXIT_WITH_WAITING_THREAD,
        DESCRIPTOR_LIMIT,
        PROLOGUE + THREAD_LIMIT,
    ],
    ids=["fork-in-callback", "exit-wakes-no-thread", "descriptor-limit", "thread-limit"],
)
def test_application_is_unharmed(client_environment, program):
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, env=client_environment, capture_output=True, timeout=60)
    assert result.returncode == 0, result.stderr.decode()


def test_additional_network_threads_keep_their_thread_states(client_environment):
    client_environment["FDB_NETWORK_OPTION_CLIENT_THREADS_PER_VERSION"] = "3"
    command = [sys.executable, "-c", PROLOGUE + THREAD_STATES]
    result = subprocess.run(command, env=client_environment, capture_output=True, timeout=60)
    assert result.returncode == 0, result.stderr.decode()


@pytest.mark.parametrize(
    "program", [WAIT_IN_FINALIZER, WAIT_IN_EXIT_HANDLER], ids=["finalizer", "exit-handler"]
)
@pytest.mark.parametrize("thread_count", ["1", "3"])
def test_waits_of_the_exiting_thread_fail(client_environment, tmp_path, program, thread_count):
    client_environment["FDB_NETWORK_OPTION_CLIENT_THREADS_PER_VERSION"] = thread_count
    (tmp_path / "sessions.py").write_text(SESSION_MODULE)
    command = [sys.executable, "-c", program]
    output = subprocess.check_output(command, env=client_environment, cwd=tmp_path, timeout=60)
    assert output.split() == [b"10310"] * 3


@pytest.mark.parametrize(
    ("expression", "expected_code"),
    [
        pytest.param("database.clear(b'key')", 10310, id="database"),
        pytest.param("tenant.clear(b'key')", 10310, id="tenant"),
        pytest.param("database.open_tenant(b'other').clear(b'key')", 10310, id="new-tenant"),
        pytest.param("transaction.commit().wait()", 10310, id="transaction"),
        pytest.param("value.wait()", 2000, id="value"),
        pytest.param("watch.cancel(), watch.wait_for_any(watch), watch.wait()", 2000, id="watch"),
    ],
)
@pytest.mark.parametrize("thread_count", ["1", "3"])
def test_use_of_a_destroyed_handle_fails_after_the_stop(
    client_environment, expression, expected_code, thread_count
):
    client_environment["FDB_NETWORK_OPTION_CLIENT_THREADS_PER_VERSION"] = thread_count
    epilogue = f"print(get_error_code(lambda: ({expression})))"
    command = [sys.executable, "-c", PROLOGUE + DESTROY_HANDLES_AFTER_STOP + epilogue]
    output = subprocess.check_output(command, env=client_environment, timeout=60)
    assert int(output) == expected_code


def test_finalizer_uses_a_destroyed_handle(client_environment):
    command = [sys.executable, "-c", USE_DATABASE_IN_FINALIZER]
    assert subprocess.check_output(command, env=client_environment, timeout=60) == b"10310\n"


def test_tenants_opened_after_the_stop_share_one_handle(client_environment):
    command = [sys.executable, "-c", PROLOGUE + OPEN_TENANTS_AFTER_STOP]
    subprocess.run(command, env=client_environment, check=True, timeout=60)


def test_poll_of_the_exiting_thread_wakes_no_other_thread(client_environment):
    command = [sys.executable, "-c", POLL_IN_EXIT_HANDLER]
    output = subprocess.check_output(command, env=client_environment, text=True, timeout=60)
    assert output.split() == ["True", "10310", "False"]


def test_failed_tenant_change_fails_the_versionstamp(database, tenant, tenant_name):
    tenant[b"key"] = b"value"
    tr = database.create_transaction()
    tr.options.set_timeout(30_000)
    tr.options.set_special_key_space_enable_writes()
    del tr[TENANT_MAP_PREFIX + tenant_name.encode()]
    for future in (tr.get_versionstamp(), tr.commit()):
        with expect_error(TENANT_NOT_EMPTY):
            future.wait()


def test_each_of_several_callbacks_runs(tenant):
    watch = tenant.get_and_watch(b"key")[1]
    events = [threading.Event() for _ in range(3)]
    for event in events:
        watch.on_ready(lambda _, event=event: event.set())
    tenant[b"key"] = b"changed"
    assert all(event.wait(30) for event in events)
