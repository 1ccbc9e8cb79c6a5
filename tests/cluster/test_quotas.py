"""Default quotas, storage quotas and tenant sizes, through the command line."""

import contextlib
import json
import os

from harness import wait_until


def wait_until_over_quota(cluster):
    def is_any_tenant_over_quota():
        tenants = json.loads(cluster.run("tenant", "list", "--json", "--sizes").stdout)
        return any(tenant["over_storage_quota"] for tenant in tenants)

    wait_until(is_any_tenant_over_quota, "a tenant over its storage quota")


def test_default_storage_quota_refuses_growth_until_it_is_raised(small_cluster):
    def insert_rows(tenant, indexes):
        script = "".join(f"set key{index} {'v' * 50_000}\n" for index in indexes)
        return small_cluster.run("shell", "--tenant", tenant, input=script, check=False)

    small_cluster.run(
        "tenant", "default-quota", "--storage", "90kB", "--write-bytes-per-second", "5MB"
    )
    assert "storage_bytes 90000\n" in small_cluster.run("tenant", "default-quota").stdout
    small_cluster.run("tenant", "create", "shop")
    assert insert_rows("shop", [0, 1]).returncode == 0
    wait_until_over_quota(small_cluster)
    assert "exceeds its quota" in insert_rows("shop", [2]).stderr
    assert insert_rows("shop", [0]).returncode == 0
    assert insert_rows("default", range(10)).returncode == 0

    default, shop = json.loads(small_cluster.run("tenant", "list", "--json", "--sizes").stdout)
    assert default["storage_bytes_quota"] == 0
    assert 450_000 < default["stored_bytes"] < 550_000
    assert shop["over_storage_quota"]
    assert shop["write_bytes_per_second_quota"] == 5_000_000
    size, name = small_cluster.run("tenant", "list", "--sizes").stdout.splitlines()[1].split("\t")
    assert (int(size) // 1000, name) == (100, "shop")
    assert "  shop: 100.0 kB of 90.0 kB\n" in small_cluster.run("status").stdout

    small_cluster.run("tenant", "quota", "shop", "--storage", "1MB")
    assert insert_rows("shop", [2]).returncode == 0


def test_tenant_that_is_emptied_over_its_storage_quota_can_grow_again(small_cluster):
    def run_shell(script):
        return small_cluster.run("shell", "--tenant", "shop", input=script, check=False)

    def get_tenant():
        return json.loads(small_cluster.run("tenant", "list", "--json", "--sizes").stdout)[1]

    def count_persisted_replicas():
        tables = small_cluster.directory.rglob("*.table")
        with contextlib.suppress(FileNotFoundError):
            return len({table.parent for table in tables if table.stat().st_size > 200_000})
        return 0

    small_cluster.run("tenant", "create", "shop")
    rows = "".join(f"set key{index} {os.urandom(25_000).hex()}\n" for index in range(20))
    assert run_shell(f"begin\n{rows}commit\n").returncode == 0
    wait_until(lambda: count_persisted_replicas() >= 3, "the rows are in table files")
    small_cluster.run("tenant", "quota", "shop", "--storage", "500kB")
    wait_until_over_quota(small_cluster)
    assert "exceeds its quota" in run_shell("set probe 1\n").stderr

    assert run_shell("clearrange a z\n").returncode == 0
    wait_until(lambda: run_shell("set probe 1\n").returncode == 0, "an accepted write")
    assert not get_tenant()["over_storage_quota"]
    assert get_tenant()["stored_bytes"] < 100_000
