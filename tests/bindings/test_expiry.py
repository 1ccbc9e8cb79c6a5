"""Key expiry, through the special keys of the official bindings and the command line."""

import json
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

INVALID_TIME_TO_LIVE = 10510
TIME_TO_LIVE_KEY = b"\xff\xff/transaction/ttl_ms"
REMAINING_TIME_PREFIX = b"\xff\xff/ttl_ms/"
RESULT_TIMEOUT_SECONDS = 120


@fdb.transactional
def set_expiring(tr, key, value, milliseconds):
    tr[TIME_TO_LIVE_KEY] = b"%d" % milliseconds
    tr[key] = value


def test_time_to_live_covers_the_later_sets_of_one_attempt(tenant):
    transaction = tenant.create_transaction()
    transaction[b"before"] = b""
    set_expiring(transaction, b"during", b"", 3_600_000)
    set_expiring(transaction, b"after", b"", 0)
    assert transaction[REMAINING_TIME_PREFIX + b"during"] == b"3600000"
    transaction[TIME_TO_LIVE_KEY] = b"1"
    transaction.commit().wait()
    transaction.reset()
    transaction[b"reset"] = b""
    transaction.commit().wait()

    assert 3_400_000 < int(tenant[REMAINING_TIME_PREFIX + b"during"]) < 3_600_000
    for key in (b"before", b"after", b"reset", b"missing"):
        assert tenant[REMAINING_TIME_PREFIX + key] is None


@pytest.mark.parametrize("duration", [b"", b"-1", b"1.5", b"10s", b"9" * 30])
def test_malformed_duration_fails_the_whole_commit(tenant, duration):
    transaction = tenant.create_transaction()
    transaction[TIME_TO_LIVE_KEY] = duration
    transaction[b"key"] = b""
    with pytest.raises(fdb.FDBError, match="ttl_ms") as caught:
        transaction.commit().wait()
    assert caught.value.code == INVALID_TIME_TO_LIVE
    assert tenant[b"key"] is None


def test_shell_sets_and_shows_a_time_to_live(shared_cluster, tenant_name):
    def run_shell(script, **options):
        return shared_cluster.run("shell", "--execute", f"use {tenant_name}; {script}", **options)

    remaining, permanent = run_shell("set a 1 900000; set b 2; ttl a; ttl b").stdout.splitlines()
    assert 700_000 < int(remaining) < 900_000
    assert permanent == "# no deadline"
    assert "room expires after 101 ms" in run_shell("set room suite 101").stderr
    assert "'10s'" in run_shell("set a 1 10s", check=False).stderr


def test_clone_keeps_due_keys_until_expiry_is_resumed(
    shared_cluster, database, tenant, tenant_name
):
    def is_suspended():
        rows = json.loads(shared_cluster.run("tenant", "list", "--json").stdout)
        return next(row["expiry_suspended"] for row in rows if row["name"] == clone_name)

    clone_name = tenant_name + "-clone"
    set_expiring(tenant, b"session", b"data", 3_600_000)
    shared_cluster.run("tenant", "clone", tenant_name, clone_name)
    clone = database.open_tenant(clone_name.encode())
    set_expiring(clone, b"due", b"", 1)
    set_expiring(tenant, b"due", b"", 1500)
    wait_until(lambda: tenant[b"due"] is None, "the expiry in the source")
    assert is_suspended()
    assert clone[b"due"] == b""

    shared_cluster.run("tenant", "resume-expiry", clone_name)
    assert not is_suspended()
    wait_until(lambda: clone[b"due"] is None, "the expiry in the clone")
    assert clone[b"session"] == b"data"
    assert 3_000_000 < int(clone[REMAINING_TIME_PREFIX + b"session"]) < 3_599_000


def test_go_session_example_runs_as_a_program(client_environment):
    install_if_missing("go")
    options = {"cwd": REPOSITORY / "examples" / "go", "env": client_environment, "text": True}
    output = subprocess.check_output(["go", "run", "./session_cache"], **options)
    assert int(output.removeprefix("expired after ").removesuffix(" ms\n")) >= 1000


def test_program_in_the_docs_prints_the_remaining_time(client_environment):
    page = (REPOSITORY / "docs" / "expiry.md").read_text()
    command = [sys.executable, "-c", page.split("```python\n")[1].split("```")[0]]
    assert 1_600_000 < int(subprocess.check_output(command, env=client_environment)) < 1_800_000


def test_renewal_in_the_docs_gives_later_sets_no_deadline(tenant):
    page = (REPOSITORY / "docs" / "expiry.md").read_text()
    variables = {"fdb": fdb}
    exec(page[page.index("@fdb.transactional") : page.index("database = ")], variables)
    transaction = tenant.create_transaction()
    variables["renew_session"](transaction, b"session", b"data")
    transaction[b"other"] = b"data"
    assert transaction[b"\xff\xff/ttl_ms/session"].present()
    assert not transaction[b"\xff\xff/ttl_ms/other"].present()


def test_keys_expire_but_never_early_through_process_failures(tmp_path):
    cluster = LocalCluster(tmp_path / "expiry-failures")
    is_stopping = threading.Event()
    expiry_counts = [0] * 4

    def expire_keys(client):
        """Renews a key once, and polls it until it is absent."""
        key = b"session/%d" % client
        while not is_stopping.is_set():
            set_expiring(database, key, b"old", 1)
            earliest_deadline = time.time() + 0.3
            set_expiring(database, key, b"new", 300)
            while (value := database[key]) is not None:
                assert value == b"new"
                time.sleep(0.01)
            assert time.time() >= earliest_deadline
            expiry_counts[client] += 1

    def wait_for_expiries():
        counts = list(expiry_counts)
        wait_until(
            lambda: (
                any(client.done() for client in clients)
                or all(new > old for new, old in zip(expiry_counts, counts, strict=True))
            ),
            "an expiry for each client",
        )

    try:
        cluster.start()
        database = fdb.open(str(cluster.cluster_file))
        database.options.set_transaction_timeout(1000 * RESULT_TIMEOUT_SECONDS)
        set_expiring(database, b"distant", b"value", 3_600_000)
        with ThreadPoolExecutor(4) as pool:
            clients = [pool.submit(expire_keys, index) for index in range(4)]
            try:
                for role in ("commit_proxy", "storage", "coordinator"):
                    cluster.kill_nodes(
                        wait_until(lambda role=role: cluster.find_nodes(role), role)[0]
                    )
                    wait_for_expiries()
                    cluster.start()
                cluster.signal_node(cluster.find_nodes("storage")[0], signal.SIGSTOP)
                wait_for_expiries()
                set_expiring(database, b"outage", b"", 1000)
                cluster.kill_nodes(*cluster.get_node_names())
                cluster.start()
                wait_for_expiries()
            finally:
                is_stopping.set()
            for client in clients:
                client.result()
        wait_until(lambda: database[b"outage"] is None, "the expiry of a key after the outage")
        assert database[b"distant"] == b"value"
        assert 3_000_000 < int(database[REMAINING_TIME_PREFIX + b"distant"]) < 3_599_000
    finally:
        cluster.stop()
