"""Change feeds, through the special keys of the official Python binding."""

import json
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import fdb
import pytest
from change_feed import PrefixCopy
from harness import REPOSITORY, LocalCluster, wait_until
from test_other_languages import install_if_missing

FEED_NOT_FOUND = 10500
FEED_POSITION_TRIMMED = 10502
CHANGES = b"\xff\xff/changes/settings/"
CHANGES_END = CHANGES + b"\xff"
HEAD = b"\xff\xff/changes_head/settings"
RESULT_TIMEOUT_SECONDS = 120


def create_feed(cluster, tenant_name, *options):
    """Returns the start version."""
    arguments = ("feed", "create", tenant_name, "settings", "--prefix", "config/", *options)
    return int(cluster.run(*arguments).stdout.split()[-1])


@pytest.fixture
def start_version(shared_cluster, tenant_name):
    return create_feed(shared_cluster, tenant_name)


def make_begin_key(after_version):
    return CHANGES + (after_version + 1).to_bytes(8, "big") + bytes(6)


def read_changes(tenant, begin_key=CHANGES, **options):
    rows = tenant.get_range(begin_key, CHANGES_END, **options)
    return [fdb.tuple.unpack(value) for _, value in rows]


def get_error_code(operation):
    with pytest.raises(fdb.FDBError) as caught:
        operation()
    return caught.value.code


def test_changes_are_tuples_at_their_positions(tenant, start_version):
    transaction = tenant.create_transaction()
    transaction[b"config/a\x00"] = b"\x00\xff"
    transaction[b"other"] = b""
    transaction.add(b"config/count", b"\x01")
    del transaction[b"config/b"]
    del transaction[b"a":b"z"]
    versionstamp = transaction.get_versionstamp()
    transaction.commit().wait()

    expected = [
        ("set", b"config/a\x00", b"\x00\xff"),
        ("add", b"config/count", b"\x01"),
        ("clear", b"config/b", b""),
        ("clear_range", b"config/", b"config0"),
    ]
    keys = [CHANGES + versionstamp.wait() + index.to_bytes(4, "big") for index in range(4)]
    assert read_changes(tenant, make_begin_key(start_version)) == expected
    assert [key for key, _ in tenant.get_range_startswith(CHANGES)] == keys
    assert read_changes(tenant, fdb.KeySelector.first_greater_than(keys[1])) == expected[2:]
    assert read_changes(tenant, limit=1, reverse=True) == expected[-1:]
    assert fdb.tuple.unpack(tenant[keys[1]]) == expected[1]
    assert CHANGES + tenant[HEAD] == keys[-1]
    assert read_changes(tenant, make_begin_key(transaction.get_committed_version())) == []


@pytest.mark.parametrize("is_reverse", [False, True])
def test_iterator_continues_across_pages(tenant, start_version, is_reverse):
    transaction = tenant.create_transaction()
    expected = [("set", b"config/%d" % index, bytes(500)) for index in range(3000)]
    for _, key, value in expected:
        transaction[key] = value
    transaction.commit().wait()
    rows = tenant.create_transaction().get_range(CHANGES, CHANGES_END, reverse=is_reverse)
    changes = [fdb.tuple.unpack(value) for _, value in rows]
    assert changes == (expected[::-1] if is_reverse else expected)


def test_serializable_read_conflicts_with_a_write_of_the_prefix(tenant, start_version):
    transaction = tenant.create_transaction()
    assert read_changes(transaction) == []
    transaction[b"cursor"] = b""
    tenant[b"config/a"] = b""
    assert get_error_code(lambda: transaction.commit().wait()) == 1020


def test_unknown_feed_and_trimmed_position_fail(shared_cluster, tenant_name, tenant):
    assert get_error_code(lambda: read_changes(tenant)) == FEED_NOT_FOUND
    assert get_error_code(lambda: tenant[HEAD]) == FEED_NOT_FOUND
    transaction = tenant.create_transaction()
    assert get_error_code(transaction.watch(HEAD).wait) == FEED_NOT_FOUND

    version = create_feed(shared_cluster, tenant_name, "--retention", "1s")
    too_early = make_begin_key(version - 1)
    assert get_error_code(lambda: read_changes(tenant, too_early)) == FEED_POSITION_TRIMMED
    copy = PrefixCopy(tenant, "settings", b"config/")
    tenant[b"config/a"] = b"1"
    wait_until(lambda: read_changes(tenant) == [], "the end of the retention")
    trimmed = make_begin_key(version)
    assert get_error_code(lambda: read_changes(tenant, trimmed)) == FEED_POSITION_TRIMMED
    copy.wait_for_update()
    assert copy.rows == {b"config/a": b"1"}


@pytest.mark.parametrize("end_suffix", [b"\xff", b"\xff\x00", b"\xff\xff"])
def test_range_above_all_positions_is_empty(tenant, start_version, end_suffix):
    tenant[b"config/a"] = b"1"
    transaction = tenant.create_transaction()
    assert list(transaction.get_range(CHANGES + b"\xff", CHANGES + end_suffix)) == []


def test_copy_follows_the_empty_prefix(shared_cluster, tenant, tenant_name):
    shared_cluster.run("feed", "create", tenant_name, "everything", "--prefix", "")
    tenant[b""] = b"1"
    copy = PrefixCopy(tenant, "everything", b"")
    tenant[b"\xfe"] = b"2"
    copy.wait_for_update()
    assert copy.rows == {b"": b"1", b"\xfe": b"2"}


def test_feed_keys_cannot_be_written(tenant, start_version):
    for key in (HEAD, make_begin_key(start_version)):
        transaction = tenant.create_transaction()
        transaction.options.set_special_key_space_enable_writes()
        transaction[key] = b""
        assert get_error_code(transaction.commit().wait) == 2115


def test_commands_create_list_and_delete_feeds(shared_cluster, tenant_name, start_version):
    def get_error(*arguments):
        result = shared_cluster.run("feed", *arguments, check=False)
        assert result.returncode != 0
        return result.stderr

    shared_cluster.run("feed", "create", tenant_name, "all", "--prefix", "", "--retention", "30m")
    shared_cluster.run("feed", "create", tenant_name, "raw", "--prefix", r"\x02a b")
    feeds = json.loads(shared_cluster.run("feed", "list", tenant_name, "--json").stdout)
    assert [(feed["name"], feed["prefix"], feed["retention_seconds"]) for feed in feeds] == [
        ("all", "", 1800),
        ("raw", r"\x02a b", 86400),
        ("settings", "config/", 86400),
    ]
    line = f"{tenant_name}\tsettings\tconfig/\t86400s\t{start_version}\n"
    assert line in shared_cluster.run("feed", "list").stdout

    statements = "set config/a 1; set other 2; clear config/a; changes settings"
    output = shared_cluster.run("shell", "--tenant", tenant_name, "--execute", statements).stdout
    assert [row.split()[1:] for row in output.splitlines()] == [
        ["set", "config/a", "1"],
        ["clear", "config/a"],
    ]

    assert "'settings'" in get_error("create", tenant_name, "settings", "--prefix", "x")
    assert "weeks" in get_error(
        "create", tenant_name, "x", "--prefix", "", "--retention", "5 weeks"
    )
    assert "nobody" in get_error("create", "nobody", "x", "--prefix", "")
    shared_cluster.run("feed", "delete", tenant_name, "settings")
    assert "'settings'" in get_error("delete", tenant_name, "settings")


def test_feed_example_runs_as_a_program(client_environment, start_version):
    command = [sys.executable, REPOSITORY / "examples" / "change_feed.py"]
    output = subprocess.check_output(command, env=client_environment, text=True)
    assert output == "{b'config/region': b'eu'}\n"


def test_go_feed_example_runs_as_a_program(client_environment, tenant, start_version):
    install_if_missing("go")
    tenant[b"config/kept"] = b"1"
    tenant[b"config/old"] = b"2"
    options = {"cwd": REPOSITORY / "examples" / "go", "env": client_environment, "text": True}
    output = subprocess.check_output(["go", "run", "./change_feed"], **options)
    assert output == "map[config/kept:1 config/region:eu]\n"


def test_subscriber_in_the_docs_prints_changes(client_environment, tenant, start_version):
    page = (REPOSITORY / "docs" / "change-feeds.md").read_text()
    command = [sys.executable, "-c", page.split("```python\n")[1].split("```")[0]]
    with subprocess.Popen(command, env=client_environment, stdout=subprocess.PIPE) as subscriber:
        try:
            for value in (b"eu", b"us"):
                tenant[b"config/region"] = value
                assert subscriber.stdout.readline() == b"('set', b'config/region', %r)\n" % value
        finally:
            subscriber.kill()


@fdb.transactional
def read_page(tr, begin_key):
    rows = list(tr.snapshot.get_range(begin_key, CHANGES_END, limit=100))
    return rows, None if rows else tr.watch(HEAD)


def test_subscribers_receive_each_commit_once_through_process_failures(tmp_path):
    cluster = LocalCluster(tmp_path / "feed-failures")
    is_stopping = threading.Event()
    received_counts = [0] * 4

    def write_changes(writer):
        """Returns the position and the change of each commit."""
        commits = []
        while not is_stopping.is_set():
            change = ("set", b"config/%d" % writer, b"%d" % len(commits))
            transaction = database.create_transaction()
            while True:
                try:
                    transaction[change[1]] = change[2]
                    versionstamp = transaction.get_versionstamp()
                    transaction.commit().wait()
                    break
                except fdb.FDBError as error:
                    transaction.on_error(error).wait()
            commits.append((CHANGES + versionstamp.wait() + bytes(4), change))
            time.sleep(0.005)
        return commits

    def receive_changes(subscriber):
        received = []
        begin_key = make_begin_key(version)
        while not received or received[-1][1][1] != b"config/last":
            rows, watch = read_page(database, begin_key)
            received += [(key, fdb.tuple.unpack(value)) for key, value in rows]
            received_counts[subscriber] = len(received)
            if watch is None:
                begin_key = rows[-1].key + b"\x00"
            else:
                watch.wait()
        return received[:-1]

    def wait_for_deliveries():
        count = max(received_counts)
        wait_until(lambda: min(received_counts) > count + 50, "50 further changes")

    try:
        cluster.start()
        version = create_feed(cluster, "default")
        database = fdb.open(str(cluster.cluster_file))
        database.options.set_transaction_timeout(1000 * RESULT_TIMEOUT_SECONDS)
        with ThreadPoolExecutor(8) as pool:
            subscribers = [pool.submit(receive_changes, index) for index in range(4)]
            writers = [pool.submit(write_changes, index) for index in range(4)]
            try:
                for role in ("commit_proxy", "log", "storage", "distributor"):
                    wait_for_deliveries()
                    cluster.kill_nodes(
                        wait_until(lambda role=role: cluster.find_nodes(role), role)[0]
                    )
                    wait_for_deliveries()
                    cluster.start()
                paused_node = cluster.find_nodes("storage")[0]
                cluster.signal_node(paused_node, signal.SIGSTOP)
                wait_for_deliveries()
                cluster.kill_nodes(*cluster.get_node_names())
                cluster.start()
                wait_for_deliveries()
            finally:
                is_stopping.set()
                commits = [row for writer in writers for row in writer.result()]
                database[b"config/last"] = b""
            for subscriber in subscribers:
                assert subscriber.result() == sorted(commits)
    finally:
        cluster.stop()
