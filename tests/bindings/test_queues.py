"""skip_claimed and the work queue examples, through the official bindings."""

import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import fdb
import pytest
from harness import REPOSITORY, LocalCluster, wait_until
from test_other_languages import install_if_missing
from work_queue import WorkQueue

SKIP_CLAIMED = b"\xff\xff/transaction/skip_claimed"
CLAIM_WAIT = b"\xff\xff/transaction/claim_wait_ms"
INVALID_OPTION_VALUE = 2006
RESULT_TIMEOUT_SECONDS = 120


@pytest.mark.parametrize(
    ("key", "value"),
    [(SKIP_CLAIMED, b"yes"), (SKIP_CLAIMED, b"")]
    + [(CLAIM_WAIT, value) for value in (b"", b"-1", b"1s", b"60001", b"9" * 30)],
)
def test_malformed_value_fails_the_attempt(tenant, key, value):
    transaction = tenant.create_transaction()
    transaction[key] = value
    with pytest.raises(fdb.FDBError) as failure:
        transaction.commit().wait()
    assert failure.value.code == INVALID_OPTION_VALUE


CANCELLING_PROGRAM = """
import sys, time, fdb
fdb.api_version(730)
database = fdb.open()
for _ in sys.stdin:
    transaction = database.create_transaction()
    transaction[b"\\xff\\xff/transaction/skip_claimed"] = b"1"
    (row,) = transaction.snapshot.get_range(b"a", b"z", limit=1)
    time.sleep(0.05)
    transaction.cancel()
    print(row.key.decode(), flush=True)
"""


def test_cancellation_releases_claims_without_a_further_call(tenant, client_environment):
    """A claim lapses after 2 s, so only a trial that is faster shows a release."""
    tenant[b"a"] = tenant[b"b"] = b"item"
    command = [sys.executable, "-c", CANCELLING_PROGRAM]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=client_environment, **pipes) as holder:

        def is_released_early():
            start_time = time.monotonic()
            print(file=holder.stdin, flush=True)
            key = holder.stdout.readline().strip().encode()
            time.sleep(0.1)
            transaction = tenant.create_transaction()
            transaction[SKIP_CLAIMED] = b"1"
            keys = [row.key for row in transaction.snapshot.get_range(b"a", b"z")]
            transaction.commit().wait()
            return key in keys and time.monotonic() - start_time < 1.9

        wait_until(is_released_early, "a release before the claim's timeout")


def test_iteration_without_a_limit_returns_every_row(tenant):
    @fdb.transactional
    def write_rows(tr):
        for index in range(2500):
            tr[b"%04d" % index] = b"v" * 20

    @fdb.transactional
    def count_rows(tr):
        tr[SKIP_CLAIMED] = b"1"
        return len({key for key, _ in tr.snapshot[:]})

    write_rows(tenant)
    assert count_rows(tenant) == 2500


@pytest.mark.parametrize("is_partition", [False, True])
def test_directory_creation_before_the_read_claims_no_metadata(tenant, is_partition):
    """A concurrent allocation can leave the counter of a former window, whose prefixes are used."""
    layer = fdb.DirectoryLayer()
    parent = layer.create(tenant, "parent", layer=b"partition" if is_partition else None)
    parent.create(tenant, "first")
    metadata = (parent._directory_layer if is_partition else layer)._node_subspace
    counters = metadata[metadata.key()][b"hca"][0]
    tenant[counters[64]] = (1).to_bytes(8, "little")
    holder = tenant.create_transaction()
    holder[SKIP_CLAIMED] = b"1"
    parent.create(holder, "second")

    tr = tenant.create_transaction()
    tr[SKIP_CLAIMED] = b"1"
    parent.create(tr, "third")
    assert tr[counters[64]] == (2).to_bytes(8, "little")


def test_unacknowledged_item_returns_after_its_visibility_timeout(tenant):
    queue = WorkQueue("jobs", visibility_timeout_seconds=0.5)
    queue.push_items(tenant, b"item")
    start_time = time.time()
    first = queue.wait_for_item(tenant)
    second = wait_until(lambda: queue.receive_item(tenant), "the second delivery")
    assert time.time() - start_time >= 0.5
    assert second.item == b"item"
    assert not queue.acknowledge_item(tenant, first)
    assert queue.acknowledge_item(tenant, second)
    assert tenant[:] == []


def test_python_example_runs_as_a_program(client_environment):
    command = [sys.executable, REPOSITORY / "examples" / "work_queue.py"]
    output = subprocess.check_output(command, env=client_environment, text=True)
    assert output == "b'resize image 7' True\n"


def test_go_example_runs_as_a_program(client_environment):
    install_if_missing("go")
    options = {"cwd": REPOSITORY / "examples" / "go", "env": client_environment, "text": True}
    output = subprocess.check_output(["go", "run", "./work_queue"], **options)
    assert output == "resize image 7: false true\n"


def test_each_item_is_acknowledged_once_through_process_failures(tmp_path):
    cluster = LocalCluster(tmp_path / "queue-failures")
    queue = WorkQueue("jobs", visibility_timeout_seconds=3)
    is_pushing_done = threading.Event()
    is_stopping = threading.Event()
    pushed = []
    acknowledged = []

    def produce_items(database):
        while not is_pushing_done.wait(0.005):
            item = b"%06d" % len(pushed)
            queue.push_items(database, item)
            pushed.append(item)

    def consume_items(database):
        delivery_count = 0
        while not is_stopping.is_set():
            delivery = queue.receive_item(database, should_wait=True)
            delivery_count += delivery is not None
            # Each consumer drops its third item, as if it had crashed.
            if delivery and delivery_count != 3 and queue.acknowledge_item(database, delivery):
                acknowledged.append(delivery.item)

    def wait_for_progress():
        expected_count = len(acknowledged) + 50
        wait_until(lambda: len(acknowledged) >= expected_count, "50 more items")

    cluster.start()
    try:
        database = fdb.open(str(cluster.cluster_file))
        with ThreadPoolExecutor(17) as pool:
            producer = pool.submit(produce_items, database)
            consumers = [pool.submit(consume_items, database) for _ in range(16)]
            try:
                wait_for_progress()
                replicas = cluster.find_nodes("storage")
                # One of them holds the claims.
                for replica in replicas:
                    cluster.signal_node(replica, signal.SIGSTOP)
                    try:
                        wait_for_progress()
                    finally:
                        cluster.signal_node(replica, signal.SIGCONT)
                cluster.kill_nodes(replicas[0], cluster.find_nodes("commit_proxy")[0])
                wait_for_progress()
                is_pushing_done.set()
                producer.result(RESULT_TIMEOUT_SECONDS)
                wait_until(lambda: database[:] == [], "an empty queue")
            finally:
                is_pushing_done.set()
                is_stopping.set()
            for consumer in consumers:
                consumer.result(RESULT_TIMEOUT_SECONDS)
        assert sorted(acknowledged) == pushed
    finally:
        cluster.stop()
