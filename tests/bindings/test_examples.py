"""The programs in examples/, through the official Python binding."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import fdb
import pytest
from config_registry import ConfigRegistry, StaleRevisionError
from harness import REPOSITORY, LocalCluster, wait_until
from partitioned_queue import PartitionedQueue
from session_cache import SessionCache
from task_queue import TaskQueue

RESULT_TIMEOUT_SECONDS = 120

for_each_queue = pytest.mark.parametrize("queue_class", [TaskQueue, PartitionedQueue])


def run_queue(queue_class, tenant, producer_count, item_count, disturb=lambda: None):
    """Runs as many consumers as producers, and checks delivery and order."""
    queue = queue_class("jobs")

    def produce_items(producer):
        options = {"ordering_key": bytes([producer])} if queue_class is PartitionedQueue else {}
        for index in range(item_count):
            if producer == 0 and index == item_count // 2:
                disturb()
            queue.push_items(tenant, fdb.tuple.pack((producer, index)), **options)

    def consume_items():
        return [fdb.tuple.unpack(queue.wait_for_item(tenant)) for _ in range(item_count)]

    with ThreadPoolExecutor(2 * producer_count) as pool:
        consumers = [pool.submit(consume_items) for _ in range(producer_count)]
        list(pool.map(produce_items, range(producer_count)))
        deliveries = [consumer.result(RESULT_TIMEOUT_SECONDS) for consumer in consumers]

    pushed = [
        (producer, index) for producer in range(producer_count) for index in range(item_count)
    ]
    assert sorted(item for delivered in deliveries for item in delivered) == pushed
    for delivered in deliveries:
        for producer in range(producer_count):
            indexes = [index for source, index in delivered if source == producer]
            assert indexes == sorted(indexes)
    assert queue.pop_item(tenant) is None


@for_each_queue
def test_queue_delivers_each_item_once_in_order(queue_class, tenant):
    run_queue(queue_class, tenant, producer_count=4, item_count=100)


@for_each_queue
def test_queue_delivers_each_item_once_when_a_commit_proxy_is_killed(queue_class, tmp_path):
    # fdb.open() caches databases by path, and pytest can give both cases the same tmp_path.
    cluster = LocalCluster(tmp_path / queue_class.__name__)
    cluster.start()
    try:
        proxy = cluster.find_nodes("commit_proxy")[0]
        database = fdb.open(str(cluster.cluster_file))
        run_queue(queue_class, database, 4, 200, disturb=lambda: cluster.kill_nodes(proxy))
    finally:
        cluster.stop()


def test_queue_keeps_the_order_within_one_push(tenant):
    queue = TaskQueue("jobs")
    queue.push_items(tenant, b"c", b"a", b"b")
    assert [queue.pop_item(tenant) for _ in range(4)] == [b"c", b"a", b"b", None]


def test_partitioned_queue_delivers_each_unordered_item_once_to_many_consumers(tenant):
    queue = PartitionedQueue("jobs")
    items = [b"%04d" % index for index in range(1000)]
    queue.push_items(tenant, *items)

    def consume_items(_):
        return list(iter(lambda: queue.pop_item(tenant), None))

    with ThreadPoolExecutor(32) as pool:
        deliveries = list(pool.map(consume_items, range(32)))
    assert sorted(item for delivered in deliveries for item in delivered) == items


def test_sessions_expire_unless_renewed(tenant):
    cache = SessionCache(lifetime_seconds=1)
    transaction = tenant.create_transaction()
    cache.put_session(transaction, "idle", b"1")
    cache.put_session(transaction, "active", b"2")
    transaction[b"permanent"] = b"4"
    assert cache.get_session(transaction, "idle") == b"1"
    earliest_deadline = time.time() + 1
    transaction.commit().wait()
    SessionCache(lifetime_seconds=3600).put_session(tenant, "active", b"3")
    wait_until(lambda: cache.get_session(tenant, "idle") is None, "the expiry of a session")
    assert time.time() >= earliest_deadline
    assert cache.get_session(tenant, "active") == b"3"
    assert 3400 < cache.get_remaining_seconds(tenant, "active") < 3600
    cache.delete_session(tenant, "active")
    assert [tuple(row) for row in tenant[:]] == [(b"permanent", b"4")]


def test_config_update_wakes_a_reader_and_refuses_a_stale_revision(tenant):
    registry = ConfigRegistry("checkout")
    revision = registry.update_config(tenant, {"region": "eu", "debug": "on"})
    with ThreadPoolExecutor() as pool:
        reader = pool.submit(registry.wait_for_config, tenant, revision)
        registry.update_config(tenant, {"region": "us", "debug": None}, revision)
        assert reader.result(RESULT_TIMEOUT_SECONDS) == (2, {"region": "us"})
    with pytest.raises(StaleRevisionError):
        registry.update_config(tenant, {"region": "eu"}, revision)


@pytest.mark.parametrize(
    ("program", "expected_output"),
    [
        ("task_queue.py", "b'first' b'second'"),
        ("partitioned_queue.py", "b'created' b'paid'"),
        ("session_cache.py", "user=alice"),
        ("config_registry.py", "revision=1"),
    ],
)
def test_example_runs_as_a_program(client_environment, program, expected_output):
    command = [sys.executable, REPOSITORY / "examples" / program]
    assert expected_output in subprocess.check_output(command, env=client_environment, text=True)


def test_python_program_in_the_docs_runs(client_environment):
    page = (REPOSITORY / "docs" / "client.md").read_text()
    program = page.split("```python\n")[2].split("```")[0]
    command = [sys.executable, "-c", program]
    assert subprocess.check_output(command, env=client_environment, text=True) == "True\n"
