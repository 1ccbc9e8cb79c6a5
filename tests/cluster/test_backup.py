"""Continuous backup and restore through the command line, on real processes."""

import datetime
import json
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import get_error_output, run_cirruskv, wait_until

KEY_COUNT = 300


class ModeledTenant:
    """Commits random transactions through the shell, and knows the rows of every version."""

    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.random = random.Random(name)
        self.commits = {}
        cluster.run("tenant", "create", name)

    def draw_command(self):
        index = self.random.randrange(KEY_COUNT)
        key = f"key{index:04}"
        commands = [
            ("add", f"{key}/counter", self.random.randrange(1000)),
            ("set", key, self.random.randbytes(200).hex()),
            ("clear", key),
            ("clearrange", key, f"key{index + 5:04}"),
        ]
        return self.random.choices(commands, weights=[60, 30, 9, 1])[0]

    def commit_transactions(self, count):
        transactions = [[self.draw_command() for _ in range(5)] for _ in range(count)]
        script = "".join(
            " ".join(map(str, command)) + "\n"
            for commands in transactions
            for command in [("begin",), *commands, ("commit",)]
        )
        result = self.cluster.run("shell", "--tenant", self.name, input=script, check=False)
        # The shell stops at the first failed commit, which a recovery may have aborted.
        assert "unknown" not in result.stderr and "timed_out" not in result.stderr, result.stderr
        versions = map(int, re.findall(r"committed at version (\d+)", result.stdout))
        self.commits.update(zip(versions, transactions, strict=False))

    def commit_until(self, stop_event):
        while not stop_event.is_set():
            self.commit_transactions(50)

    def compute_rows(self, version):
        rows = {}
        for commit_version, commands in self.commits.items():
            for operation, key, *operands in commands if commit_version <= version else []:
                if operation == "add":
                    total = int.from_bytes(rows.get(key, b""), "little") + operands[0]
                    rows[key] = total.to_bytes(8, "little")
                elif operation == "set":
                    rows[key] = operands[0].encode()
                elif operation == "clear":
                    rows.pop(key, None)
                else:
                    rows = {name: rows[name] for name in rows if not key <= name < operands[0]}
        return rows


def read_rows(cluster, tenant):
    output = cluster.run("shell", "--tenant", tenant, input="getrange a z 100000").stdout
    rows = {}
    for line in output.splitlines():
        key, value = line.split(" ", 1)
        unquoted = value[1:-1] if value.startswith('"') else value
        rows[key] = unquoted.encode().decode("unicode_escape").encode("latin-1")
    return rows


def get_backup_status(cluster):
    return json.loads(cluster.run("backup", "status", "--json").stdout)


def list_tenants(cluster):
    return cluster.run("tenant", "list").stdout.split()


def get_refusal(cluster, *arguments):
    return get_error_output(*arguments, env=cluster.get_environment())


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "backups" / "main cluster"


@pytest.fixture
def url(directory):
    return f"file://{directory}"


def test_restores_equal_the_model_through_process_failures(cluster, url):
    tenants = [ModeledTenant(cluster, name) for name in ("shop", "billing")]
    cluster.run("backup", "start", url)
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(tenant.commit_until, stop_event) for tenant in tenants]
        try:
            for role in ("distributor", "log", "sequencer", "storage", "controller"):
                time.sleep(1.5)
                cluster.kill_nodes(wait_until(lambda role=role: cluster.find_nodes(role), role)[0])
                time.sleep(1.5)
                cluster.start()
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()

    for tenant in tenants:
        versions = [*tenant.random.sample(sorted(tenant.commits), 3), max(tenant.commits)]
        for version in [*versions, *(version - 1 for version in versions)]:
            name = f"{tenant.name}-{version}"
            cluster.run("restore", url, "--tenant", tenant.name, "--as", name, "--version", version)
            assert read_rows(cluster, name) == tenant.compute_rows(version)
    assert len(get_backup_status(cluster)["windows"]) == 1
    run_cirruskv("backup", "verify", url)


def test_deleted_tenant_is_restored_to_a_time_with_its_quota(small_cluster, url):
    tenant = ModeledTenant(small_cluster, "shop")
    small_cluster.run("tenant", "quota", "shop", "--storage", "5MB")
    tenant.commit_transactions(50)
    small_cluster.run("backup", "start", url)
    tenant.commit_transactions(50)
    version = max(tenant.commits)
    wait_until(lambda: get_backup_status(small_cluster)["latest_version"] >= version, "the backup")
    moment = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=-5))).isoformat()
    small_cluster.run("shell", "--tenant", "shop", input="clearrange a z")
    small_cluster.run("tenant", "delete", "shop")

    assert "before the deletion" in get_refusal(small_cluster, "restore", url, "--tenant", "shop")
    small_cluster.run("restore", url, "--tenant", "shop", "--time", moment)
    assert read_rows(small_cluster, "shop") == tenant.compute_rows(version)
    assert "storage_bytes 5000000\n" in small_cluster.run("tenant", "quota", "shop").stdout


def test_start_and_stop_can_be_repeated_and_stop_includes_earlier_commits(small_cluster, url):
    status = get_backup_status(small_cluster)
    assert [status[name] for name in ("earliest_version", "latest_version", "lag_seconds")] == [
        None
    ] * 3
    small_cluster.run("backup", "start", url, "--retention", "12h")
    small_cluster.run("backup", "start", url + "/")
    status = get_backup_status(small_cluster)
    assert (status["running"], status["url"], status["retention_seconds"]) == (True, url, 43200)
    assert "backup stop" in get_refusal(small_cluster, "backup", "start", url + "-2")

    tenant = ModeledTenant(small_cluster, "shop")
    tenant.commit_transactions(20)
    small_cluster.run("backup", "stop")
    small_cluster.run("backup", "stop")
    assert not get_backup_status(small_cluster)["running"]
    small_cluster.run("restore", url, "--tenant", "shop", "--as", "copy")
    assert read_rows(small_cluster, "copy") == tenant.compute_rows(max(tenant.commits))


def test_bad_input_and_damage_are_named_and_leave_no_tenant(small_cluster, directory, url):
    ModeledTenant(small_cluster, "shop").commit_transactions(100)
    (directory.parent.parent / "file").touch()
    for bad_url in ("backups", "file://backups", "s3://bucket/prefix"):
        assert "file:///DIRECTORY" in get_refusal(small_cluster, "backup", "start", bad_url)
    below_file = f"file://{directory.parent.parent}/file/backup"
    assert "Not a directory" in get_refusal(small_cluster, "backup", "start", below_file)
    assert "holds no backup" in get_refusal(small_cluster, "restore", url, "--tenant", "shop")
    assert not get_backup_status(small_cluster)["running"]

    small_cluster.run("backup", "start", url)
    small_cluster.run("backup", "stop")
    for arguments, expected_message in [
        (("--tenant", "shop"), "exists already"),
        (("--tenant", "absent"), "no tenant 'absent'"),
        (("--tenant", "shop", "--as", "copy", "--version", 1), "outside the restorable window"),
        (("--tenant", "shop", "--as", "copy", "--version", 2**62), "outside the restorable window"),
        (("--tenant", "shop", "--as", "copy", "--time", "2001-01-01T00:00:00Z"), "outside the"),
        (("--tenant", "shop", "--as", "copy", "--time", "2030-01-01T00:00:00"), "UTC offset"),
    ]:
        assert expected_message in get_refusal(small_cluster, "restore", url, *arguments)

    path = max(directory.rglob("*-pages-*"), key=lambda path: path.stat().st_size)
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    message = f"{path} is damaged"
    assert message in get_refusal(small_cluster, "restore", url, "--tenant", "shop", "--as", "copy")
    assert message in get_error_output("backup", "verify", url)
    assert list_tenants(small_cluster) == ["default", "shop"]


def test_backup_reports_a_lost_directory_and_continues_when_it_returns(
    small_cluster, directory, url
):
    tenant = ModeledTenant(small_cluster, "shop")
    small_cluster.run("backup", "start", url)
    moved_directory = directory.rename(directory.with_name("unmounted"))
    tenant.commit_transactions(100)
    wait_until(lambda: "mounted" in (get_backup_status(small_cluster)["error"] or ""), "an error")
    assert not directory.exists()

    moved_directory.rename(directory)
    wait_until(lambda: get_backup_status(small_cluster)["error"] is None, "the end of the error")
    version = sorted(tenant.commits)[50]
    small_cluster.run("restore", url, "--tenant", "shop", "--as", "copy", "--version", version)
    assert read_rows(small_cluster, "copy") == tenant.compute_rows(version)


def test_only_an_administrator_can_back_up_or_restore(make_cluster, directory, url):
    cluster = make_cluster("--combined-nodes", 3, "--tls")
    cluster.run("tenant", "create", "shop")
    credential = ("--credential", cluster.issue_credential("shop.pem", "--tenant", "shop"))
    assert "permission_denied" in get_refusal(cluster, "backup", "start", url, *credential)
    assert not directory.exists()

    cluster.run("backup", "start", url)
    restore = ("restore", url, "--tenant", "shop", "--as", "copy")
    for command in [("backup", "stop"), ("backup", "status"), restore]:
        assert "permission_denied" in get_refusal(cluster, *command, *credential)
    cluster.run(*restore)
    assert list_tenants(cluster) == ["copy", "default", "shop"]
