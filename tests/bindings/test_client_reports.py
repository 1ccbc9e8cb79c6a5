"""What the client library reports about itself, and in which order."""

import json
import signal
import threading

import fdb
import pytest
from harness import LocalCluster, wait_until

READ_CONFLICT_PREFIX = b"\xff\xff/transaction/read_conflict_range/"


@pytest.fixture
def own_cluster(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster")
    try:
        cluster.start("--combined-nodes", 1, "--replicas", 1)
        yield cluster
    finally:
        cluster.stop()


def test_client_status_follows_an_outage(own_cluster):
    database = fdb.open(str(own_cluster.cluster_file))

    def is_healthy():
        return json.loads(database.get_client_status().wait())["Healthy"]

    database[b"key"] = b"value"
    wait_until(is_healthy, "a healthy client")
    own_cluster.kill_nodes(*own_cluster.get_node_names())
    wait_until(lambda: not is_healthy(), "an unhealthy client")
    own_cluster.start()
    wait_until(is_healthy, "a healthy client after the restart")


def test_read_conflict_keys_wait_for_pending_reads(own_cluster):
    transaction = fdb.open(str(own_cluster.cluster_file)).create_transaction()
    (name,) = own_cluster.get_node_names()
    own_cluster.signal_node(name, signal.SIGSTOP)
    try:
        transaction.get(b"key")
        rows = transaction.get_range_startswith(READ_CONFLICT_PREFIX)
    finally:
        own_cluster.signal_node(name, signal.SIGCONT)
    assert [row.key for row in rows] == [READ_CONFLICT_PREFIX + key for key in (b"key", b"key\0")]


def test_tenant_map_shows_a_lock(shared_cluster, database, tenant_name):
    def get_lock_state():
        entry = database[b"\xff\xff/management/tenant/map/" + tenant_name.encode()]
        return json.loads(entry)["lock_state"]

    shared_cluster.run("tenant", "lock", tenant_name)
    assert get_lock_state() == "read_only"
    shared_cluster.run("tenant", "unlock", tenant_name)
    assert get_lock_state() == "unlocked"


def test_versionstamp_is_ready_in_the_callback_of_its_commit(tenant):
    for _ in range(20):
        transaction = tenant.create_transaction()
        transaction[b"key"] = b"value"
        versionstamp = transaction.get_versionstamp()
        states, has_run = [], threading.Event()

        def record_state(_, versionstamp=versionstamp, states=states, has_run=has_run):
            states.append(versionstamp.is_ready())
            has_run.set()

        transaction.commit().on_ready(record_state)
        assert has_run.wait(60) and states == [True]
