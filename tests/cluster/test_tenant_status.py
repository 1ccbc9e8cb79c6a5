"""`tenant status` and the audit events, on real processes."""

import json
import re

from harness import UNTIL_INTERRUPTED, finish_bench, wait_for_measured_commits, wait_until


def get_tenant_status(cluster, name):
    return json.loads(cluster.run("tenant", "status", name, "--json", "--duration", "1s").stdout)


def test_status_shows_latency_conflicts_throttling_and_quota_use(small_cluster):
    small_cluster.run("tenant", "create", "idle")
    bench = small_cluster.spawn(
        "bench", *UNTIL_INTERRUPTED, "--workload", "hot-range", "--clients", 32
    )
    try:
        wait_for_measured_commits(bench)
        [name] = set(small_cluster.run("tenant", "list").stdout.split()) - {"default", "idle"}
        busy = get_tenant_status(small_cluster, name)
        idle = get_tenant_status(small_cluster, "idle")
        small_cluster.run("tenant", "quota", name, "--commits-per-second", 20, "--storage", "1GB")
        limited = get_tenant_status(small_cluster, name)
        text = small_cluster.run("tenant", "status", name, "--duration", "1s").stdout
        small_cluster.run("tenant", "quota", name, "--commits-per-second", 0)
        finish_bench(bench)
    finally:
        bench.kill()

    assert busy["reads"]["per_second"] > 0
    commits = busy["commits"]
    assert commits["per_second"] > commits["conflicts_per_second"] > 0
    assert 0 < commits["latency_ms"]["p50"] <= commits["latency_ms"]["p99"]
    assert busy["hot_ranges"] and busy["quota_use"]["commits_per_second"] is None
    assert idle["commits"]["per_second"] == 0 and idle["commits"]["latency_ms"]["p99"] is None
    assert idle["hot_ranges"] == []
    assert limited["commits"]["throttled_per_second"] > 0
    assert limited["quota_use"]["commits_per_second"] > 0
    assert limited["quota_use"]["storage_bytes"] < 0.01
    assert re.search(r"^throttling\.\d+ \d+ commits exceeded a rate quota$", text, re.MULTILINE)


def test_each_administrative_change_has_an_audit_event(make_cluster, tmp_path):
    cluster = make_cluster("--combined-nodes", 3, "--tls")
    credential = cluster.issue_credential("operator.pem", "--administrator")
    description = cluster.run("credential", "show", credential).stdout
    credential_id = re.search(r"id ([0-9a-f]{16})", description)[1]
    url = f"file://{tmp_path}/backup"
    changes = {
        ("tenant", "create", "shop", "test"): "create tenant 'shop', 'test'",
        ("tenant", "quota", "shop", "--storage", "1GB"): "set quota of tenant 'shop' to",
        ("tenant", "default-quota", "--storage", "2GB"): "set quota of new tenants to",
        ("feed", "create", "shop", "f", "--prefix", "p"): "create feed 'f' of tenant 'shop'",
        ("feed", "delete", "shop", "f"): "delete feed 'f' of tenant 'shop'",
        ("tenant", "lock", "shop"): "lock tenant 'shop'",
        ("tenant", "unlock", "shop"): "unlock tenant 'shop'",
        ("tenant", "clone", "shop", "copy"): "complete restore",
        ("tenant", "delete", "test"): "delete tenant 'test'",
        ("tenant", "delete", "--force", "copy"): "force deletion of tenant 'copy'",
        ("backup", "start", url): f"start backup to {url}",
        ("backup", "stop"): "stop backup",
        ("configure", "--commit-proxies", 2): "set commit_proxy_count to 2",
    }

    def list_messages(event_name):
        events = [event for name in cluster.get_node_names() for event in cluster.read_events(name)]
        return [event["message"] for event in events if event["event"] == event_name]

    def has_message(event_name, change, ending=""):
        caller = f"with administrator credential {credential_id}"
        return any(
            message.startswith(change) and caller + ending in message
            for message in list_messages(event_name)
        )

    for arguments, change in changes.items():
        cluster.run(*arguments, "--credential", credential)
        wait_until(lambda change=change: has_message("audit", change, "; succeeded"), change)
        assert has_message("audit_request", change)

    cluster.run("tenant", "create", "shop", "--credential", credential, check=False)
    refusal = "; failed: tenant_already_exists"
    wait_until(lambda: has_message("audit", "create tenant 'shop'", refusal), "the refusal")

    request_count = len(list_messages("audit_request"))
    for arguments in (("status",), ("configure",), ("tenant", "quota", "shop"), ("feed", "list")):
        cluster.run(*arguments, check=False)
    assert len(list_messages("audit_request")) == request_count
