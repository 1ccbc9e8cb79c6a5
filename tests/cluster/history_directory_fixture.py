"""Writes an archive of a cluster after a whole restart, `force-coordinators` and a lossy `recover`.

Usage: python3 tests/cluster/history_directory_fixture.py tests/fixtures/release-V-history.tar.xz

Released archives are never rewritten, so the statements must not change.
"""

import re
import shutil
import sys
import tarfile
import tempfile

from data_directory_fixture import remove_owner
from fixed_address_cluster import FixedAddressCluster
from harness import wait_until

# After each phase, a tenant with its name is created, and every tenant gets one more row.
PHASE_NAMES = ("created", "restarted", "forced", "recovered")


def make_row(tenant_name, phase_name):
    return f"key/{PHASE_NAMES.index(phase_name)} {tenant_name}/{phase_name}"


def make_expected_lines(tenant_name):
    phase_names = PHASE_NAMES[PHASE_NAMES.index(tenant_name) :]
    return [make_row(tenant_name, phase_name) for phase_name in phase_names]


def commit_phase(cluster, phase_name):
    cluster.wait_until_healthy()
    cluster.run("tenant", "create", phase_name)
    for tenant_name in PHASE_NAMES[: PHASE_NAMES.index(phase_name) + 1]:
        # The read proves that a storage node has the commit.
        script = f"set {make_row(tenant_name, phase_name)}; get key/0"
        cluster.run("shell", "--tenant", tenant_name, "--execute", script)


def wait_for_all_nodes(cluster):
    node_count = len(cluster.get_node_names())
    wait_until(
        lambda: sum(node["alive"] for node in cluster.get_status()["nodes"]) == node_count,
        f"{node_count} live nodes",
    )


def recover_without_logs(cluster):
    log_names = cluster.find_nodes("log")
    cluster.kill_nodes(*log_names)
    for name in log_names:
        shutil.rmtree(cluster.directory / name)
    wait_until(lambda: not cluster.get_status()["available"], "the outage")
    cluster.start_nodes()
    wait_for_all_nodes(cluster)
    wait_until(lambda: "--without-logs" in cluster.run("status").stdout, "the advice")
    command = ("recover", "--accept-data-loss", "--without-logs")
    listing = cluster.run(*command, check=False)
    (loss_id,) = re.findall(r"^Loss (\w+)", listing.stdout, re.MULTILINE)
    cluster.run(*command, "--accept-loss", loss_id)


def write_data_directories(cluster):
    coordinator_names = cluster.get_node_names()[:5]
    addresses = [cluster.get_address(name) for name in coordinator_names]
    cluster.cluster_file.write_text(f"history:0123456789abcdef@{','.join(addresses)}\n")
    cluster.start_nodes()
    cluster.run("create")
    commit_phase(cluster, "created")

    cluster.stop()
    cluster.start_nodes()
    commit_phase(cluster, "restarted")

    cluster.kill_nodes(*coordinator_names[2:])
    wait_until(lambda: not cluster.get_status()["available"], "the outage")
    # No log node may become a coordinator, because the next phase wipes them all.
    forced_names = coordinator_names[:2] + cluster.get_node_names()[-3:]
    cluster.run("force-coordinators", "--accept-data-loss", *map(cluster.get_address, forced_names))
    commit_phase(cluster, "forced")
    cluster.start_nodes()
    wait_for_all_nodes(cluster)

    recover_without_logs(cluster)
    commit_phase(cluster, "recovered")
    assert "All replicas agree" in cluster.run("verify").stdout


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        with FixedAddressCluster(directory) as cluster:
            write_data_directories(cluster)
        with tarfile.open(sys.argv[1], "x:xz") as archive:
            for name in (cluster.cluster_file.name, *cluster.get_node_names()):
                archive.add(cluster.directory / name, name, filter=remove_owner)
