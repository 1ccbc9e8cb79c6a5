"""FoundationDB's error predicates, and timeouts that change while operations run."""

import time

import fdb
import pytest
from harness import find_free_ports, wait_until

TRANSACTION_TIMED_OUT = 1031
CLUSTER_VERSION_CHANGED = 1039
FOREIGN_RETRYABLE_CODES = [1038, CLUSTER_VERSION_CHANGED, 1051, 1078, 1223, 1235, 1242]


def get_error_code(future):
    try:
        wait_until(future.is_ready, "a ready future", timeout_seconds=20)
    finally:
        future.cancel()  # pytest's report calls repr(), which waits for a pending read.
    with pytest.raises(fdb.FDBError) as error:
        future.wait()
    return error.value.code


@pytest.fixture
def stalled_transaction(tmp_path):
    cluster_file = tmp_path / "unavailable.cluster"
    cluster_file.write_text(f"unavailable@127.0.0.1:{find_free_ports(1)}\n")
    transaction = fdb.open(str(cluster_file)).create_transaction()
    yield transaction
    transaction.cancel()


@pytest.mark.parametrize("code", FOREIGN_RETRYABLE_CODES)
def test_retryable_error_of_foundationdb(tenant, code):
    error = fdb.FDBError(code)
    assert fdb.predicates.is_retryable(error)
    assert bool(fdb.predicates.is_maybe_committed(error)) == (code == CLUSTER_VERSION_CHANGED)
    assert fdb.predicates.is_retryable_not_committed(error) != fdb.predicates.is_maybe_committed(
        error
    )
    transaction = tenant.create_transaction()
    transaction.options.set_retry_limit(1)
    transaction.on_error(error).wait()
    assert get_error_code(transaction.on_error(error)) == code


@pytest.mark.parametrize("initial_timeout_ms", [0, 600_000])
@pytest.mark.parametrize("operation", ["get", "watch"])
def test_timeout_ends_an_earlier_operation(stalled_transaction, operation, initial_timeout_ms):
    stalled_transaction.options.set_timeout(initial_timeout_ms)
    future = getattr(stalled_transaction, operation)(b"key")
    stalled_transaction.options.set_timeout(100)
    assert get_error_code(future) == TRANSACTION_TIMED_OUT


def test_removed_timeout_does_not_end_an_earlier_read(stalled_transaction):
    stalled_transaction.options.set_timeout(3000)
    future = stalled_transaction.get(b"key")
    stalled_transaction.options.set_timeout(0)
    time.sleep(3.5)
    assert not future.is_ready()
