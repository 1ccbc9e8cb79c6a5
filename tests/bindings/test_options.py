"""Each option is implemented, ignored or refused."""

import subprocess
import sys

import fdb
import pytest
from test_python import expect_error

INVALID_OPTION = 2007
INVALID_CREDENTIAL = 2107
UNSUPPORTED_OPERATION = 2108
FIRST_IN_BATCH = 710


def test_unknown_number_is_refused_in_each_scope(database):
    with expect_error(INVALID_OPTION):
        fdb.impl._capi.fdb_network_set_option(9999, None, 0)
    for handle in (database, database.create_transaction()):
        with expect_error(INVALID_OPTION):
            handle._set_option(9999, None, 0)


@pytest.mark.parametrize(
    "set_option",
    [
        lambda tr: tr.options.set_authorization_token("token"),
        lambda tr: tr.options.set_bypass_storage_quota(),
        lambda tr: tr.db.options.set_use_config_database(),
        lambda _: fdb.options.set_tls_verify_peers(b"Check.Valid=1,S.CN=server"),
    ],
)
def test_option_with_missing_semantics_is_refused(database, set_option):
    with expect_error(UNSUPPORTED_OPERATION):
        set_option(database.create_transaction())


def test_commit_that_is_first_in_batch_has_index_zero(tenant):
    transactions = [tenant.create_transaction() for _ in range(300)]
    for index, tr in enumerate(transactions):
        if index % 10 == 9:
            tr._set_option(FIRST_IN_BATCH, None, 0)
        tr[b"key%d" % index] = b"value"
    stamp_futures = [tr.get_versionstamp() for tr in transactions]
    for commit in [tr.commit() for tr in transactions]:
        commit.wait()
    stamps = [future.wait() for future in stamp_futures]
    assert len(set(stamps)) == len(stamps)
    assert {stamp[8:] for stamp in stamps[9::10]} == {bytes(2)}


def test_hints_are_accepted(tenant):
    fdb.options.set_tls_verify_peers(b"Check.Valid=1")
    tr = tenant.create_transaction()
    tr.options.set_priority_batch()
    tr.options.set_causal_read_risky()
    tr[b"key"] = b"value"
    tr.commit().wait()
    assert tenant[b"key"] == b"value"


def test_bypass_unreadable_returns_the_placeholder(tenant):
    tr = tenant.create_transaction()
    tr.options.set_bypass_unreadable()
    operand = b"0123456789suffix" + bytes(4)
    tr.set_versionstamped_value(b"key", operand)
    assert tr[b"key"] == operand


@pytest.mark.parametrize(
    ("variable", "value", "code"),
    [
        ("FDB_TLS_VERIFY_PEERS", "S.CN=server", UNSUPPORTED_OPERATION),
        ("FDB_NETWORK_OPTION_TLS_VERIFY_PEERS", "S.CN=server", UNSUPPORTED_OPERATION),
        ("FDB_NETWORK_OPTION_TLS_DISABLE_PLAINTEXT_CONNECTION", "", INVALID_CREDENTIAL),
    ],
)
def test_unmet_tls_requirement_prevents_opening(client_environment, variable, value, code):
    result = subprocess.run(
        [sys.executable, "-c", "import fdb; fdb.api_version(730); fdb.open()"],
        env=client_environment | {variable: value},
        capture_output=True,
        text=True,
    )
    assert f"({code})" in result.stderr


COUNT_CALLBACK_THREADS = """
import queue, threading, fdb
fdb.api_version(730)
fdb.options.set_client_threads_per_version(2)
database, thread_ids = fdb.open(), queue.Queue()

def trigger_watch(key):
    watch = database.get_and_watch(key)[1]
    watch.on_ready(lambda _: thread_ids.put(threading.get_ident()))
    database[key] = b"changed"
    watch.wait()

for key in (b"a", b"b", b"c"):
    threading.Thread(target=trigger_watch, args=(key,)).start()
print(len({thread_ids.get() for _ in range(3)}))
"""


def test_application_threads_share_the_requested_network_threads(client_environment):
    command = [sys.executable, "-c", COUNT_CALLBACK_THREADS]
    assert int(subprocess.check_output(command, env=client_environment, timeout=60)) == 2
