"""scripts/fleet/measure_stages.py, on the statuses of a real cluster."""

import json
import subprocess

import pytest
from harness import REPOSITORY, LocalCluster

SCRIPT = REPOSITORY / "scripts" / "fleet" / "measure_stages.py"
WRITE_COUNT = 50


@pytest.fixture
def cluster(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster")
    cluster.start("--stateless-nodes", 4, "--commit-proxies", 2)
    yield cluster
    cluster.stop()


def test_report_counts_only_the_requests_between_the_statuses(cluster, tmp_path):
    status_paths = [tmp_path / "first.json", tmp_path / "last.json"]
    for path in status_paths:
        cluster.run("shell", "--execute", "; ".join(["set key value"] * WRITE_COUNT))
        path.write_text(json.dumps(cluster.wait_until_healthy()))
    report_path = tmp_path / "report.json"
    command = [SCRIPT, "--status-files", *status_paths, "--duration", "1", "--output", report_path]
    text = subprocess.check_output(command, text=True)
    report = json.loads(report_path.read_text())

    for stage in ("commit_proxy_queue", "commit_proxy_resolution", "commit_proxy_logging"):
        assert report["stages"][stage]["per_second"] == WRITE_COUNT
    for stage in ("sequencer_resolver_wait", "log_queue", "log_sync"):
        assert stage in text
        assert report["stages"][stage]["per_second"] >= WRITE_COUNT
        assert 0 < report["stages"][stage]["p50_ms"] <= report["stages"][stage]["p99_ms"]
    logs = {address for address, node in report["nodes"].items() if "log_sync" in node["stages"]}
    assert len(logs) == 3
    slowest_logs = report["slowest_peers"]["commit_proxy"]
    assert set(slowest_logs) <= logs
    assert sum(wait["share"] for wait in slowest_logs.values()) == pytest.approx(1, abs=0.01)
