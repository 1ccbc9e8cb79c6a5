"""Transactions on the tenant map, and writes during a pending commit."""

import shutil
import signal
import time

import fdb
import pytest
from harness import LocalCluster
from test_python import NOT_COMMITTED, TENANT_MAP_PREFIX, TENANT_NOT_FOUND, expect_error

TRANSACTION_TOO_OLD = 1007
USED_DURING_COMMIT = 2017
TRANSACTION_TOO_LARGE = 2101
UNSUPPORTED_OPERATION = 2108
TENANT_ALREADY_EXISTS = 2132
TENANT_NOT_EMPTY = 2133


@pytest.fixture(scope="module")
def private_cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("pending-commit"))
    cluster.start("--combined-nodes", 3)
    yield cluster
    cluster.stop()
    shutil.rmtree(cluster.directory)


@pytest.mark.parametrize("first_key", [b"first", TENANT_MAP_PREFIX + b"first"])
@pytest.mark.parametrize("second_key", [b"second", TENANT_MAP_PREFIX + b"second"])
def test_write_fails_a_pending_commit(private_cluster, first_key, second_key):
    database = fdb.open(str(private_cluster.cluster_file))
    database[b"opens the connections"] = b""
    tr = database.create_transaction()
    tr.options.set_timeout(30_000)
    tr.options.set_special_key_space_enable_writes()
    tr[first_key] = b""
    node_names = private_cluster.get_node_names()
    try:
        for name in node_names:
            private_cluster.signal_node(name, signal.SIGSTOP)
        commit = tr.commit()
        time.sleep(0.2)  # The network thread becomes idle.
        tr[second_key] = b""
        with expect_error(USED_DURING_COMMIT):
            commit.wait()
    finally:
        for name in node_names:
            private_cluster.signal_node(name, signal.SIGCONT)
    assert database[second_key] is None


def test_write_conflict_range_refuses_a_tenant_change(database, tenant_name):
    tr = database.create_transaction()
    tr.add_write_conflict_key(b"lock")
    fdb.tenant_management.delete_tenant(tr, tenant_name.encode())
    with expect_error(UNSUPPORTED_OPERATION):
        tr.commit().wait()
    assert database[TENANT_MAP_PREFIX + tenant_name.encode()] is not None


def test_deletion_is_first_visible_at_its_committed_version(database, tenant_name):
    tr = database.create_transaction()
    fdb.tenant_management.delete_tenant(tr, tenant_name.encode())
    versionstamp = tr.get_versionstamp()
    watch = tr.watch(b"watched during a deletion")
    tr.commit().wait()
    version = tr.get_committed_version()
    assert versionstamp.wait() == version.to_bytes(8, "big") + bytes(2)
    for read_version in (version - 1, version):
        reader = database.create_transaction()
        reader.set_read_version(read_version)
        is_present = reader[TENANT_MAP_PREFIX + tenant_name.encode()].present()
        assert is_present == (read_version < version)
    assert not watch.is_ready()
    database[b"watched during a deletion"] = b"value"
    watch.wait()
    del database[b"watched during a deletion"]


def test_size_limit_applies_to_a_tenant_change(database):
    name = b"n" * 200
    tr = database.create_transaction()
    tr.options.set_size_limit(100)
    fdb.tenant_management.create_tenant(tr, name)
    with expect_error(TRANSACTION_TOO_LARGE):
        tr.commit().wait()
    assert database[TENANT_MAP_PREFIX + name] is None


@pytest.mark.parametrize("change", ["create_tenant", "delete_tenant"])
def test_approximate_size_includes_a_tenant_change(database, change):
    name = b"n" * 200
    tr = database.create_transaction()
    tr.options.set_special_key_space_enable_writes()
    if change == "create_tenant":
        tr[TENANT_MAP_PREFIX + name] = b""
    else:
        del tr[TENANT_MAP_PREFIX + name]
    assert len(name) <= tr.get_approximate_size().wait() < 3 * len(name)


def test_tenant_map_is_read_at_the_read_version(database, tenant_name):
    tr = database.create_transaction()
    tr.get_read_version().wait()
    fdb.tenant_management.delete_tenant(database, tenant_name.encode())
    assert tr[TENANT_MAP_PREFIX + tenant_name.encode()].present()


@pytest.mark.parametrize("does_retry_read", [False, True])
def test_retry_without_a_read_repeats_the_existence_check(database, does_retry_read):
    management, name = fdb.tenant_management, b"retried-%d" % does_retry_read
    for change, code in (
        (management.create_tenant, TENANT_ALREADY_EXISTS),
        (management.delete_tenant, TENANT_NOT_FOUND),
    ):
        tr = database.create_transaction()
        tr[TENANT_MAP_PREFIX + name].wait()
        change(tr, name)
        change(database, name)
        with expect_error(NOT_COMMITTED):
            tr.commit().wait()
        tr.on_error(NOT_COMMITTED).wait()
        if does_retry_read:
            tr[TENANT_MAP_PREFIX + name].wait()
            change(tr, name)
            tr.commit().wait()
        else:
            change(tr, name)
            with expect_error(code):
                tr.commit().wait()


@pytest.mark.parametrize(
    ("written_key", "expected_code"), [(b"read", NOT_COMMITTED), (b"unread", TENANT_NOT_EMPTY)]
)
def test_outdated_read_precedes_tenant_not_empty(database, tenant_name, written_key, expected_code):
    tenant = database.open_tenant(tenant_name.encode())
    tr = tenant.create_transaction()
    assert not tr[b"read"].present()
    tenant[written_key] = b"value"
    fdb.tenant_management.delete_tenant(tr, tenant_name.encode())
    with expect_error(expected_code):
        tr.commit().wait()
    assert tenant[written_key] == b"value"
    del tenant[written_key]


def test_outdated_map_read_precedes_tenant_not_found(database, tenant_name):
    tr = database.open_tenant(tenant_name.encode()).create_transaction()
    assert not tr[b"key"].present()
    assert tr[TENANT_MAP_PREFIX + tenant_name.encode()].present()
    fdb.tenant_management.delete_tenant(database, tenant_name.encode())
    tr[b"key"] = b"value"
    with expect_error(NOT_COMMITTED):
        tr.commit().wait()


@pytest.mark.parametrize("option", ["read_your_writes_disable", "snapshot_ryw_disable"])
def test_tenant_map_reads_can_ignore_own_writes(database, tenant_name, option):
    key = TENANT_MAP_PREFIX + tenant_name.encode()
    tr = database.create_transaction()
    getattr(tr.options, f"set_{option}")()
    tr.options.set_special_key_space_enable_writes()
    del tr[key]
    tr[key + b"-new"] = b""
    assert tr.snapshot[key].present()
    assert [row.key for row in tr.snapshot.get_range(key, key + b".")] == [key]
    assert tr[key].present() == (option == "read_your_writes_disable")


def test_range_clear_omits_default_after_its_deletion_was_overwritten(database):
    key = TENANT_MAP_PREFIX + b"default"
    tr = database.create_transaction()
    tr.options.set_special_key_space_enable_writes()
    del tr[key]
    tr[key] = b""
    tr.clear_range_startswith(key)
    assert tr[key].present()


@pytest.mark.parametrize("read_key", [b"key", b"unwritten"])
def test_old_read_precedes_tenant_not_empty(database, tenant_name, read_key):
    def delete_tenant():
        tr.add_read_conflict_key(read_key)
        tr.options.set_special_key_space_enable_writes()
        del tr[TENANT_MAP_PREFIX + tenant_name.encode()]
        tr.commit().wait()

    tenant = database.open_tenant(tenant_name.encode())
    tenant[b"key"] = b"value"
    tr = tenant.create_transaction()
    tr.set_read_version(1)
    with expect_error(TRANSACTION_TOO_OLD):
        delete_tenant()
    tr.on_error(TRANSACTION_TOO_OLD).wait()
    with expect_error(TENANT_NOT_EMPTY):
        delete_tenant()
    del tenant[b"key"]
