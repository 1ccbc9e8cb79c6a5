"""Transactions on the tenant map, and writes during a pending commit."""

import shutil
import signal
import time

import fdb
import pytest
from harness import LocalCluster
from test_python import NOT_COMMITTED, TENANT_MAP_PREFIX, TENANT_NOT_FOUND, expect_error

USED_DURING_COMMIT = 2017
UNSUPPORTED_OPERATION = 2108
TENANT_ALREADY_EXISTS = 2132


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
