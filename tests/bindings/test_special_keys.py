"""The conflict range keys and the status key."""

import json

import fdb
import pytest
from harness import find_free_ports

NOT_COMMITTED = 1020


def read_bounds(transaction, module, **options):
    prefix = b"\xff\xff/transaction/" + module + b"/"
    rows = transaction.get_range_startswith(prefix, **options)
    return [(key[len(prefix) :], value) for key, value in rows]


def make_bounds(*keys):
    return [(key, b"0" if index % 2 else b"1") for index, key in enumerate(keys)]


def test_conflict_ranges_are_merged_and_stay_readable_after_the_commit(tenant):
    transaction = tenant.create_transaction()
    transaction[b"a"].wait()
    transaction.snapshot[b"s"].wait()
    list(transaction[b"c":b"e"])
    transaction.add_read_conflict_range(b"d", b"g")
    transaction[b"k"] = b"1"
    del transaction[b"m":b"p"]
    transaction.add_write_conflict_range(b"p", b"q")
    transaction.options.set_next_write_no_write_conflict_range()
    transaction[b"x"] = b"1"
    reads = make_bounds(b"a", b"a\x00", b"c", b"g")
    writes = make_bounds(b"k", b"k\x00", b"m", b"q")
    assert read_bounds(transaction, b"read_conflict_range") == reads
    assert read_bounds(transaction, b"read_conflict_range", limit=1, reverse=True) == reads[-1:]
    assert transaction[b"\xff\xff/transaction/read_conflict_range/c"] == b"1"
    assert read_bounds(transaction, b"write_conflict_range") == writes
    transaction.commit().wait()
    assert read_bounds(transaction, b"read_conflict_range") == reads
    assert read_bounds(transaction, b"write_conflict_range") == writes


@pytest.mark.parametrize("is_reported", [True, False])
def test_conflicting_keys_are_the_reads_that_were_written(tenant, is_reported):
    transaction = tenant.create_transaction()
    if is_reported:
        transaction.options.set_report_conflicting_keys()
    for key in (b"a", b"b", b"c"):
        transaction[key].wait()
    list(transaction[b"m":b"p"])
    transaction[b"z"] = b"1"
    assert read_bounds(transaction, b"conflicting_keys") == []
    tenant[b"b"] = b"1"
    tenant[b"n"] = b"1"
    with pytest.raises(fdb.FDBError) as failure:
        transaction.commit().wait()
    assert failure.value.code == NOT_COMMITTED
    expected = make_bounds(b"b", b"b\x00", b"m", b"p") if is_reported else []
    assert read_bounds(transaction, b"conflicting_keys") == expected
    transaction.on_error(failure.value).wait()
    assert read_bounds(transaction, b"conflicting_keys") == expected
    transaction.reset()
    assert read_bounds(transaction, b"conflicting_keys") == []


def test_status_reports_an_available_cluster(database):
    status = json.loads(database[b"\xff\xff/status/json"])
    assert status["client"]["database_status"] == {"available": True, "healthy": True}
    assert status["client"]["coordinators"]["quorum_reachable"]
    assert status["cluster"]["database_available"]


def test_status_answers_in_an_outage(tmp_path):
    cluster_file = tmp_path / "status-outage.cluster"
    cluster_file.write_text(f"unavailable@127.0.0.1:{find_free_ports(1)}\n")
    status = json.loads(fdb.open(str(cluster_file))[b"\xff\xff/status/json"])
    assert status["client"]["database_status"] == {"available": False, "healthy": False}
    assert status["client"]["messages"]
