"""The metrics and health endpoints, the alert rules and the dashboard."""

import http.client
import json
import re
import socket
import subprocess
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, REPOSITORY, LocalCluster, wait_until

ALERT_RULES = REPOSITORY / "packaging" / "alerts.yml"
DASHBOARD = REPOSITORY / "packaging" / "dashboard.json"
PROMTOOL = BUILD_DIRECTORY / "tools" / "promtool"
SERVER_COUNT = 3


class MonitoredCluster(LocalCluster):
    def get_metrics_port(self, index):
        return self.base_port + SERVER_COUNT + index

    def request_page(self, index, path, method="GET"):
        connection = http.client.HTTPConnection("127.0.0.1", self.get_metrics_port(index), 30)
        try:
            connection.request(method, path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        finally:
            connection.close()


@pytest.fixture
def cluster(tmp_path, request):
    cluster = MonitoredCluster(tmp_path)
    port = cluster.get_metrics_port(0)
    arguments = getattr(request, "param", ())
    cluster.start(
        "--combined-nodes", SERVER_COUNT, "--tls", "--metrics-base-port", port, *arguments
    )
    yield cluster
    cluster.stop()


def run_promtool(*arguments, text=None):
    return subprocess.run([PROMTOOL, *arguments], input=text, capture_output=True, text=True)


def test_alert_rules_pass_promtool():
    for arguments in (
        ("check", "rules", ALERT_RULES),
        ("test", "rules", Path(__file__).with_name("alerts_test.yml")),
    ):
        result = run_promtool(*arguments)
        assert result.returncode == 0, result.stdout + result.stderr


def test_dashboard_queries_pass_promtool(tmp_path):
    panels = json.loads(DASHBOARD.read_text().replace("$__rate_interval", "1m"))["panels"]
    queries = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    rules = [{"record": f"query_{index}", "expr": query} for index, query in enumerate(queries)]
    rule_file = tmp_path / "rules.yml"
    rule_file.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    result = run_promtool("check", "rules", rule_file)
    assert f"SUCCESS: {len(queries)} rules" in result.stdout, result.stdout + result.stderr


def wait_for_pages(cluster, *expected_texts):
    def fetch_pages():
        pages = [cluster.request_page(index, "/metrics")[1] for index in range(SERVER_COUNT)]
        return pages if all(text in "".join(pages) for text in expected_texts) else None

    return wait_until(fetch_pages, f"metrics with {expected_texts}")


def test_tenant_series_are_bounded_and_show_no_names(cluster):
    options = ("--tenants", 300, "--keys", 3000, "--rate", 2000, "--processes", 1)
    cluster.run("bench", *options, "--warmup", 0, "--duration", 2, "--no-audit", "--quiet")
    text = "".join(wait_for_pages(cluster, "cirruskv_tenant_stored_bytes{"))
    assert 20 <= text.count("cirruskv_tenant_work_per_second{") <= 30
    assert text.count("cirruskv_tenant_stored_bytes{") == 20
    tenants = json.loads(cluster.run("tenant", "list", "--json").stdout)
    assert set(re.findall(r'tenant="(.*)"', text)) <= {tenant["id"] for tenant in tenants}


@pytest.mark.parametrize("cluster", [("--", "--metrics-tenant-names")], indirect=True)
def test_metrics_parse_and_include_those_of_the_alert_rules_and_the_dashboard(cluster, tmp_path):
    cluster.run("backup", "start", f"file://{tmp_path}/backup")
    # The names differ only in their last byte.
    for suffix in "ab":
        name = '"} 1\n\\é' + "x" * 900 + suffix
        cluster.run("tenant", "create", name)
        cluster.run("tenant", "quota", name, "--storage", "1GB")
        cluster.run("shell", "--tenant", name, "--execute", "set key value")
    label = r'{tenant="\"} 1\\x0a\\x5c\\xc3\\xa9' + "x" * 900 + 'b"}'
    pages = wait_for_pages(
        cluster, f"work_per_second{label}", f"quota_bytes{label}", "backup_lag_seconds "
    )
    names = set()
    for page in pages:
        # Status 3 reports style findings only, such as a gauge whose name ends in _count.
        result = run_promtool("check", "metrics", text=page)
        assert result.returncode in (0, 3), result.stderr
        assert "no help text" not in result.stdout + result.stderr
        assert not re.findall(r"^# HELP (\w+) ?$", page, re.MULTILINE)
        series = [line.rpartition(" ")[0] for line in page.splitlines() if line[0] != "#"]
        assert len(series) == len(set(series))
        names.update(name.partition("{")[0] for name in series)
    assert (
        set(re.findall(r"cirruskv_\w+", ALERT_RULES.read_text() + DASHBOARD.read_text())) <= names
    )
    assert sum("cirruskv_cluster_available 1" in page for page in pages) == 1


def test_health_follows_the_node(cluster):
    assert cluster.request_page(0, "/health") == (200, "ok\n")
    cluster.kill_nodes("combined-1", "combined-2")
    wait_until(lambda: cluster.request_page(0, "/health")[0] == 503, "an unhealthy node")
    assert "cirruskv_node_healthy 0" in cluster.request_page(0, "/metrics")[1]
    cluster.start()
    wait_until(lambda: cluster.request_page(0, "/health")[0] == 200, "a healthy node")


def test_nodes_are_unhealthy_during_a_blocked_recovery(cluster):
    [controller] = cluster.find_nodes("controller")
    names = [f"combined-{index}" for index in range(SERVER_COUNT)]
    controller_index = names.index(controller)
    cluster.kill_nodes(names[controller_index - 1])
    wait_until(lambda: not cluster.get_status()["available"], "an outage")
    assert cluster.request_page(controller_index, "/health")[0] == 503
    cluster.start()
    wait_until(
        lambda: cluster.request_page(controller_index, "/health")[0] == 200, "a healthy node"
    )


def test_bad_requests_do_not_disturb_the_endpoint(cluster):
    assert cluster.request_page(0, "/other")[0] == 404
    assert cluster.request_page(0, "/metrics", "DELETE")[0] == 405
    assert cluster.request_page(0, "/health", "HEAD") == (200, "")
    for payload in (b"", b"GET \r\n\r\n", b"\r\n\r\n", b"x" * 9000):
        with socket.create_connection(("127.0.0.1", cluster.get_metrics_port(0))) as peer:
            peer.sendall(payload)
            assert cluster.request_page(0, "/health?verbose")[0] == 200
