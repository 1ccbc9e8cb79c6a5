"""The load that `cirruskv status` reports for real processes."""

import signal

import pytest
from harness import wait_until


@pytest.fixture
def loaded_cluster(small_cluster):
    """A cluster whose only active tenant rewrites 50 keys until the test ends."""
    options = ("--workload", "hot-range", "--clients", 200, "--processes", 1)
    bench = small_cluster.spawn("bench", *options, "--duration", 3600, "--no-audit", "--quiet")
    yield small_cluster
    bench.send_signal(signal.SIGKILL)
    bench.communicate()


def wait_for_entry(cluster, field, is_expected=bool):
    """Returns the first entry of a list in the JSON status that satisfies `is_expected`."""
    return wait_until(lambda: next(filter(is_expected, cluster.get_status()[field]), None), field)


def wait_for_text(cluster, text):
    wait_until(lambda: text in cluster.run("status", check=False).stdout, repr(text))


def test_status_names_hot_range_heavy_tenant_and_throttling_reason(loaded_cluster):
    hot_range = wait_for_entry(loaded_cluster, "hottest_ranges")
    name = hot_range["tenant"]
    assert name.startswith("hot-range")
    assert hot_range["end"] == hot_range["begin"] + "\\x00"
    assert hot_range["conflicts_per_second"] > 0
    wait_for_entry(
        loaded_cluster,
        "heaviest_tenants",
        lambda tenant: tenant["name"] == name and tenant["commits_per_second"] > 0,
    )
    wait_for_text(loaded_cluster, f"Hottest ranges\n  {name} [")
    wait_for_text(loaded_cluster, f"Heaviest tenants\n  {name}: ")

    loaded_cluster.run("tenant", "quota", name, "--commits-per-second", 1)
    reason = f'tenant "{name}" exceeds its quota of 1 commits/s'
    wait_for_entry(loaded_cluster, "throttling_reasons", lambda text: text.startswith(reason))
    wait_for_text(loaded_cluster, f"Throttling\n  {reason}")
