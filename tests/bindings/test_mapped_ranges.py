"""The Python binding has no mapped reads, so these tests call the C function."""

import ctypes
import uuid

import fdb
import fdb.tuple
import pytest
from test_python import expect_error

WANT_ALL = -2
NOT_COMMITTED = 1020


class Key(ctypes.Structure):
    _pack_ = 4
    _fields_ = [("data", ctypes.c_void_p), ("length", ctypes.c_int)]

    def to_bytes(self):
        return ctypes.string_at(self.data, self.length)


class MappedRow(ctypes.Structure):
    _fields_ = [
        ("key", Key),
        ("value", Key),
        ("selectors", ctypes.c_char * 40),
        ("rows", ctypes.POINTER(Key * 2)),
        ("row_count", ctypes.c_int),
        ("padding", ctypes.c_char * 36),
    ]


def start_mapped_read(tr, mapper, row_limit=0, byte_limit=0, is_reverse=False):
    keys = fdb.tuple.range(("index",))
    function = fdb.impl._capi.fdb_transaction_get_mapped_range
    function.restype = ctypes.c_void_p
    mapper = fdb.tuple.pack(mapper) if isinstance(mapper, tuple) else mapper
    arguments = [keys.start, len(keys.start), 0, 1, keys.stop, len(keys.stop), 0, 1]
    arguments += [mapper, len(mapper), row_limit, byte_limit, WANT_ALL, 0, 0, int(is_reverse)]
    return fdb.impl.FutureVoid(function(ctypes.c_void_p(tr.tpointer), *arguments))


def decode_result(future):
    """Returns each index key with its mapped rows, and whether more may follow."""
    future.wait()
    rows, count, has_more = ctypes.POINTER(MappedRow)(), ctypes.c_int(), ctypes.c_int()
    outputs = map(ctypes.byref, (rows, count, has_more))
    pointer = ctypes.c_void_p(future.fpointer)
    assert fdb.impl._capi.fdb_future_get_mappedkeyvalue_array(pointer, *outputs) == 0
    result = {
        row.key.to_bytes(): [tuple(map(Key.to_bytes, pair)) for pair in row.rows[: row.row_count]]
        for row in rows[: count.value]
    }
    return result, bool(has_more.value)


def read_mapped(tr, mapper, **options):
    return decode_result(start_mapped_read(tr, mapper, **options))


def write_records(tenant, record_ids, value=b"value"):
    """Returns the expected result of the mapper RECORDS."""
    expected = {}
    tr = tenant.create_transaction()
    for index, record_id in enumerate(record_ids):
        index_key = fdb.tuple.pack(("index", index, record_id))
        tr[index_key] = fdb.tuple.pack((record_id,))
        keys = [fdb.tuple.pack(("record", record_id, part)) for part in range(index % 3)]
        expected[index_key] = [(key, value) for key in keys]
        for key in keys:
            tr[key] = value
    tr.commit().wait()
    return expected


RECORDS = ("record", "{K[2]}", "{...}")


@pytest.mark.parametrize("mapper", [RECORDS, ("record", "{V[0]}", "{...}")])
def test_each_tuple_type_maps_to_its_records(tenant, mapper):
    record_ids = [None, b"a\x00b", "é", 0, -1, 255, 2**70, -(2**70), 1.5, True, uuid.UUID(int=7)]
    record_ids += [fdb.tuple.SingleFloat(2), fdb.tuple.Versionstamp(bytes(10)), (1, None, ("x",))]
    expected = write_records(tenant, record_ids)
    assert read_mapped(tenant.create_transaction(), mapper) == (expected, False)


def test_limits_and_direction_apply_to_the_index(tenant):
    expected = list(write_records(tenant, range(500), b"v" * 1000).items())
    tr = tenant.create_transaction()
    result, has_more = read_mapped(tr, RECORDS, row_limit=5, is_reverse=True)
    assert (list(result.items()), has_more) == (expected[:-6:-1], True)
    result, has_more = read_mapped(tr, RECORDS, byte_limit=50_000)
    assert has_more and 0 < len(result) < 250
    assert list(result.items()) == expected[: len(result)]


def test_byte_limit_bounds_the_lookups_of_large_records(tenant):
    write_records(tenant, range(60), value=bytes(100_000))
    result, has_more = read_mapped(tenant.create_transaction(), RECORDS, byte_limit=80_000)
    assert has_more and len(result) <= 14


def test_mapped_rows_conflict(tenant):
    write_records(tenant, range(3))
    tr = tenant.create_transaction()
    future = start_mapped_read(tr, RECORDS)
    tr.get_read_version().wait()
    tenant[fdb.tuple.pack(("record", 0, "new"))] = b"value"
    future.wait()
    tr[b"other"] = b"value"
    with expect_error(NOT_COMMITTED):
        tr.commit().wait()


def test_commit_waits_for_the_lookups_which_see_only_earlier_writes(tenant):
    expected = write_records(tenant, range(3))
    key = fdb.tuple.pack(("record", 0, "own"))
    tr = tenant.create_transaction()
    tr[key] = b"earlier"
    future = start_mapped_read(tr, RECORDS)
    tr[key] = b"later"
    tr.commit().wait()
    expected[min(expected)] = [(key, b"earlier")]
    assert decode_result(future) == (expected, False)


def test_mapper_without_a_range_marker_reads_one_key(tenant):
    write_records(tenant, range(2))
    key = fdb.tuple.pack((b"{x}", 1))
    tenant[key] = tenant[key + b"\x00"] = b"value"
    result, _ = read_mapped(tenant.create_transaction(), ("{{x}}", "{K[2]}"))
    assert list(result.values()) == [[], [(key, b"value")]]


@pytest.mark.parametrize(
    ("mapper", "code"),
    [
        (("{K[3]}", "{...}"), 2030),
        (("{K[x]}", "{...}"), 2030),
        (("{...}", "record"), 2032),
        (("{V[0]}", "{...}"), 2042),
        (b"\x99", 2043),
    ],
)
def test_bad_mapper_is_refused(tenant, mapper, code):
    tenant[fdb.tuple.pack(("index", 0, 0))] = b"\x99"
    with expect_error(code):
        read_mapped(tenant.create_transaction(), mapper)
