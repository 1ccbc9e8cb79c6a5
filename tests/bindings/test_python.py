"""The C ABI's semantics, through the official Python binding."""

import json
import struct
import threading
import time
from contextlib import contextmanager

import fdb
import pytest
from harness import wait_until

NOT_COMMITTED = 1020
TRANSACTION_CANCELLED = 1025
TRANSACTION_TIMED_OUT = 1031
OPERATION_CANCELLED = 1101
TENANT_NOT_FOUND = 2131
TENANT_MAP_PREFIX = b"\xff\xff/management/tenant/map/"


@contextmanager
def expect_error(code):
    with pytest.raises(fdb.FDBError) as caught:
        yield
    assert caught.value.code == code


def list_keys(rows):
    return [row.key for row in rows]


def test_reads_merge_stored_rows_with_own_writes(tenant):
    for key in (b"a", b"b", b"c", b"d"):
        tenant[key] = b"\x01"
    tr = tenant.create_transaction()
    earlier_read = tr[b"a"]
    del tr[b"a":b"c"]
    tr[b"bb"] = b"new"
    tr.add(b"d", b"\x02")
    assert earlier_read == b"\x01"
    assert [tuple(row) for row in tr[:]] == [(b"bb", b"new"), (b"c", b"\x01"), (b"d", b"\x03")]
    assert list_keys(tr.get_range(b"", b"\xff", limit=2, reverse=True)) == [b"d", b"c"]
    assert tr.get_key(fdb.KeySelector.first_greater_than(b"") + 1) == b"c"
    assert tr.get_key(fdb.KeySelector.last_less_than(b"bb")) == b""


@pytest.mark.parametrize("mode", ["iterator", "want_all", "small", "serial"])
def test_long_range_read_is_complete_in_each_streaming_mode(tenant, mode):
    keys = [b"%06d" % index for index in range(3000)]
    tr = tenant.create_transaction()
    for key in keys:
        tr[key] = key * 50
    tr.commit().wait()
    streaming_mode = getattr(fdb.StreamingMode, mode)
    assert list_keys(tenant.get_range(b"", b"\xff", streaming_mode=streaming_mode)) == keys


def test_conflict_is_retryable_and_a_snapshot_read_has_none(tenant):
    reader, snapshot_reader = tenant.create_transaction(), tenant.create_transaction()
    reader[b"key"].wait()
    snapshot_reader.snapshot[b"key"].wait()
    tenant[b"key"] = b"changed"
    reader[b"other"] = snapshot_reader[b"other"] = b""
    snapshot_reader.commit().wait()
    with expect_error(NOT_COMMITTED):
        reader.commit().wait()
    reader.on_error(NOT_COMMITTED).wait()
    assert reader[b"key"] == b"changed"


def test_versionstamp_matches_the_commit_and_the_metadata_version(tenant):
    tr = tenant.create_transaction()
    tr.set_versionstamped_value(b"\xff/metadataVersion", bytes(14))
    stamp = tr.get_versionstamp()
    assert tr.get_committed_version() == -1
    tr.commit().wait()
    assert stamp.wait()[:8] == struct.pack(">q", tr.get_committed_version())
    assert tenant[b"\xff/metadataVersion"] == stamp.wait()


@pytest.mark.parametrize(
    ("write", "code"),
    [
        (lambda tr: tr.set(b"k" * 10_001, b""), 2102),
        (lambda tr: tr.set(b"key", b"v" * 100_001), 2103),
        (lambda tr: [tr.set(b"%d" % index, b"v" * 100_000) for index in range(101)], 2101),
        (lambda tr: tr.clear_range(b"b", b"a"), 2005),
        (lambda tr: tr.set(b"\xffreserved", b""), 2004),
        (lambda tr: tr.set_versionstamped_key(b"short", b""), 2000),
        (lambda tr: tr.set(b"\xff\xff/management/tenant/map/name", b""), 2114),
        (lambda tr: tr.options.set_size_limit(1), 2006),
    ],
)
def test_invalid_write_fails_the_commit_and_changes_nothing(tenant, write, code):
    tr = tenant.create_transaction()
    tr[b"valid"] = b""
    write(tr)
    with expect_error(code):
        tr.commit().wait()
    assert tenant[:] == []


def test_timeout_and_retry_limit_survive_on_error_but_not_reset(tenant):
    tr = tenant.create_transaction()
    tr.options.set_retry_limit(1)
    tr.on_error(NOT_COMMITTED).wait()
    with expect_error(NOT_COMMITTED):
        tr.on_error(NOT_COMMITTED).wait()
    tr.reset()
    tr.options.set_timeout(10)
    time.sleep(0.05)
    with expect_error(TRANSACTION_TIMED_OUT):
        tr[b"key"].wait()
    tr.reset()
    assert not tr[b"key"].present()


def test_cancellation_completes_pending_futures_and_their_callbacks(tenant):
    tr = tenant.create_transaction()
    cancelled, abandoned = tr.get_versionstamp(), tr.watch(b"key")
    has_callback_run = threading.Event()
    cancelled.on_ready(lambda _: has_callback_run.set())
    cancelled.cancel()
    assert has_callback_run.wait(60)
    with expect_error(OPERATION_CANCELLED):
        cancelled.wait()
    tr.cancel()
    with expect_error(TRANSACTION_CANCELLED):
        abandoned.wait()


def test_watch_outlives_its_transaction_and_ignores_an_equal_value(tenant):
    watch = tenant.set_and_watch(b"key", b"same")
    tenant[b"key"] = b"same"
    assert tenant[b"key"] == b"same"
    assert not watch.is_ready()
    tenant[b"key"] = b"different"
    watch.wait()


def test_watch_fails_with_its_commit(tenant):
    tr = tenant.create_transaction()
    tr[b"key"].wait()
    watch = tr.watch(b"watched")
    tenant[b"key"] = tr[b"key"] = b"changed"
    for future in (tr.commit(), watch):
        with expect_error(NOT_COMMITTED):
            future.wait()


def test_tenants_are_isolated_listed_and_deleted(database):
    management = fdb.tenant_management
    tr = database.create_transaction()
    for name in (b"life-a", b"life-b"):
        management.create_tenant(tr, name)
    tr.commit().wait()
    first, second = database.open_tenant(b"life-a"), database.open_tenant(b"life-b")
    first[b"key"] = b"value"
    assert second[:] == []

    listed = list(management.list_tenants(database, b"life-", b"life.", 10))
    assert list_keys(listed) == [b"life-a", b"life-b"]
    assert json.loads(listed[0].value)["id"] == first.get_id().wait()
    with expect_error(2132):
        management.create_tenant(database, b"life-a")
    with expect_error(2133):
        management.delete_tenant(database, b"life-a")

    management.delete_tenant(database, b"life-b")
    with expect_error(TENANT_NOT_FOUND):
        second[b"key"] = b"value"
    management.create_tenant(database, b"life-b")
    second[b"key"] = b"new incarnation"
    assert second[b"key"] == b"new incarnation"


def test_refused_deletion_cancels_the_other_tenant_changes(database, tenant, tenant_name):
    management = fdb.tenant_management
    tenant[b"key"] = b"value"
    management.create_tenant(database, b"atomic-kept")
    tr = database.create_transaction()
    management.create_tenant(tr, b"atomic-new")
    management.delete_tenant(tr, b"atomic-kept")
    management.delete_tenant(tr, tenant_name.encode())
    with expect_error(2133):
        tr.commit().wait()
    listed = management.list_tenants(database, b"atomic-", b"atomic.", 10)
    assert list_keys(listed) == [b"atomic-kept"]


def test_locality_and_status_describe_the_cluster(database, shared_cluster):
    addresses = {node["address"].encode() for node in shared_cluster.get_status()["nodes"]}
    tr = database.create_transaction()
    assert set(fdb.locality.get_addresses_for_key(tr, b"key").wait()) == addresses
    assert list(fdb.locality.get_boundary_keys(database, b"", b"\xff")) == [b""]
    assert tr.get_range_split_points(b"a", b"z", 1_000_000).wait() == [b"a", b"z"]
    assert json.loads(database.get_client_status().wait())["Healthy"]


def start_tenant_change(database, change, name):
    """Returns an uncommitted transaction that has read the tenant's key and then written it."""
    tr = database.create_transaction()
    tr[TENANT_MAP_PREFIX + name].wait()  # Given a transaction, the binding only writes.
    change(tr, name)
    return tr


def count_successful_commits(transactions):
    codes = []
    for commit in [tr.commit() for tr in transactions]:
        try:
            commit.wait()
        except fdb.FDBError as error:
            codes.append(error.code)
    assert set(codes) <= {NOT_COMMITTED}
    return len(transactions) - len(codes)


@pytest.mark.parametrize("batch_size", [1, 8], ids=["sequential", "simultaneous"])
def test_one_of_several_changes_of_a_tenant_commits(database, batch_size):
    name = b"contended-%d" % batch_size
    for change in (fdb.tenant_management.create_tenant, fdb.tenant_management.delete_tenant):
        transactions = [start_tenant_change(database, change, name) for _ in range(8)]
        batches = [transactions[index : index + batch_size] for index in range(0, 8, batch_size)]
        assert sum(map(count_successful_commits, batches)) == 1


def test_deletion_conflicts_with_the_replacement_of_its_tenant(database, tenant_name):
    management, name = fdb.tenant_management, tenant_name.encode()
    deletion = start_tenant_change(database, management.delete_tenant, name)
    management.delete_tenant(database, name)
    management.create_tenant(database, name)
    with expect_error(NOT_COMMITTED):
        deletion.commit().wait()
    assert database.open_tenant(name)[:] == []


def test_tenant_listing_conflicts_unless_it_is_a_snapshot_read(database, tenant_name):
    prefix = TENANT_MAP_PREFIX
    reader, snapshot_reader, unrelated_reader = (database.create_transaction() for _ in range(3))
    assert list(reader[prefix + b"listed-" : prefix + b"listed."]) == []
    assert list(snapshot_reader.snapshot[prefix + b"listed-" : prefix + b"listed."]) == []
    assert not unrelated_reader[prefix + b"listed-a"].present()
    fdb.tenant_management.create_tenant(database, b"listed-b")
    for tr in (reader, snapshot_reader, unrelated_reader):
        tr.options.set_special_key_space_enable_writes()
        tr[prefix + tenant_name.encode()] = b""  # Setting an existing name is not an error.
    assert count_successful_commits([reader]) == 0
    assert count_successful_commits([snapshot_reader, unrelated_reader]) == 2


def test_size_estimate_approaches_the_stored_bytes(tenant):
    tr = tenant.create_transaction()
    for index in range(5000):
        tr[b"%04d" % index] = b"v" * 996
    tr.commit().wait()

    def is_estimate_close():
        tr.reset()
        estimate = tr.get_estimated_range_size_bytes(b"", b"\xff").wait()
        return 2_500_000 < estimate < 10_000_000

    wait_until(is_estimate_close, "an estimate near 5,000,000 bytes")


@pytest.mark.parametrize(("content", "code"), [(None, 1515), ("no coordinators", 2104)])
def test_bad_cluster_file_is_refused(tmp_path, content, code):
    path = tmp_path / "bad.cluster"
    if content is not None:
        path.write_text(content)
    with expect_error(code):
        fdb.open(str(path))
