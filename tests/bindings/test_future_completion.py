"""No future stays pending when its transaction, its handles or the network thread end."""

import subprocess
import sys
import threading

import pytest
from test_python import TENANT_MAP_PREFIX, expect_error

TENANT_NOT_EMPTY = 2133

PROLOGUE = """
import gc, os, signal, threading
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
fdb.impl._capi.fdb_stop_network()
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
