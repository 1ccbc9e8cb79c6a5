"""A call takes effect in order, whether or not the application keeps or awaits its future."""

import time

import fdb
import pytest
from test_python import expect_error

NOT_COMMITTED = 1020
ACCESSED_UNREADABLE = 1036
KEY_OUTSIDE_LEGAL_RANGE = 2004
INVALID_OPTION_VALUE = 2006
METADATA_VERSION_KEY = b"\xff/metadataVersion"
# A reply can precede the destruction of its future, so one trial could miss a defect.
TRIAL_COUNT = 20


@pytest.mark.parametrize(
    "start_read",
    [
        lambda tr: tr.get(b"lease"),
        lambda tr: tr.get(b"lease").cancel(),
        lambda tr: tr.get_key(fdb.KeySelector.first_greater_or_equal(b"lease")),
        lambda tr: tr.get_range(b"lease", b"leasf"),
        lambda tr: tr.watch(b"lease"),
    ],
    ids=["get", "cancelled_get", "get_key", "get_range", "watch"],
)
def test_discarded_read_adds_its_conflict_range(tenant, start_read):
    for _ in range(TRIAL_COUNT):
        tr = tenant.create_transaction()
        tr.get_read_version().wait()
        start_read(tr)
        tr[b"job"] = b"done"
        tenant[b"lease"] = b"another holder"
        with expect_error(NOT_COMMITTED):
            tr.commit().wait()


def test_discarded_range_read_adds_no_conflict_beyond_its_limit(tenant):
    tenant[b"queue/1"] = b""
    for _ in range(TRIAL_COUNT):
        tr = tenant.create_transaction()
        tr.get_read_version().wait()
        tr.get_range(b"queue/", b"queue0", limit=1)
        tr[b"job"] = b"done"
        tenant[b"queue/2"] = b""
        tr.commit().wait()
        assert tr.get_committed_version() > 0


def test_invalid_option_during_a_read_fails_a_read_only_commit(tenant):
    for index in range(500):
        tr = tenant.create_transaction()
        value = tr.get(b"key/%d" % index)
        time.sleep(index % 10 * 20e-6)
        tr.options.set_size_limit(1)
        value.block_until_ready()
        with expect_error(INVALID_OPTION_VALUE):
            tr.commit().wait()


def test_failed_read_fails_the_commit_but_no_other_read(tenant):
    tr = tenant.create_transaction()
    tr.set_versionstamped_value(b"stamped", bytes(14))
    with expect_error(ACCESSED_UNREADABLE):
        tr[b"stamped"].wait()
    assert not tr[b"other"].present()
    with expect_error(ACCESSED_UNREADABLE):
        tr.commit().wait()


def test_invalid_read_argument_and_oversized_clear_have_no_effect(tenant):
    tr = tenant.create_transaction()
    with expect_error(KEY_OUTSIDE_LEGAL_RANGE):
        tr[b"\xffreserved"].wait()
    tr.clear(b"k" * 10_001)
    tr[b"key"] = b"value"
    tr.commit().wait()
    assert tenant[b"key"] == b"value"


def test_system_key_access_extends_conflict_ranges_and_estimates(tenant):
    reader = tenant.create_transaction()
    reader.options.set_access_system_keys()
    assert reader.get_estimated_range_size_bytes(b"", b"\xff\xff").wait() >= 0
    assert reader.get_range_split_points(b"", b"\xff\xff", 10**6).wait() == [b"", b"\xff\xff"]
    reader.get_read_version().wait()
    reader.add_read_conflict_range(b"\xff", b"\xff\xff")
    reader[b"key"] = b"value"
    writer = tenant.create_transaction()
    writer.options.set_access_system_keys()
    writer.add_write_conflict_range(b"", b"\xff\xff")
    writer.commit().wait()
    with expect_error(NOT_COMMITTED):
        reader.commit().wait()


def test_system_key_reads_include_the_metadata_version_key(tenant):
    tenant.set_versionstamped_value(METADATA_VERSION_KEY, bytes(14))
    first_key = fdb.KeySelector.first_greater_or_equal(b"")
    tr = tenant.create_transaction()
    assert tr.get_key(first_key) == b"\xff"
    tr.options.set_read_system_keys()
    assert tr.snapshot.get_key(first_key) == METADATA_VERSION_KEY
    assert tr.snapshot.get_key(first_key + 1) == b"\xff\xff"
    rows = {row.key: row.value for row in tr.get_range(b"", b"\xff\xff")}
    assert rows == {METADATA_VERSION_KEY: tr.snapshot[METADATA_VERSION_KEY].value}
    tr[b"key"] = b"value"
    tenant.set_versionstamped_value(METADATA_VERSION_KEY, bytes(14))
    with expect_error(NOT_COMMITTED):
        tr.commit().wait()
