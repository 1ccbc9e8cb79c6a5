"""Backups to a real S3 server on loopback."""

import base64
import hashlib
import itertools
import os
import random
import re
import signal
import ssl
import subprocess
import threading
import time

import pytest
from backup_support import (
    ModeledTenant,
    get_backup_status,
    get_refusal,
    list_tenants,
    parse_version,
    read_large_rows,
    read_rows,
    run_writers,
    write_large_rows,
)
from harness import run_cirruskv, wait_until
from s3_server import (
    ACCESS_KEY_ID,
    BUCKET,
    SECRET_ACCESS_KEY,
    FaultyProxy,
    S3Server,
    make_error_response,
)


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    server = S3Server(tmp_path_factory.mktemp("s3") / "server")
    try:
        server.wait_until_ready()
        yield server
    finally:
        server.stop()


@pytest.fixture
def proxy(server, small_cluster, monkeypatch):
    """Sets the variables after the start of the cluster, so only the commands have them."""
    proxy = FaultyProxy(server.port)
    for name in list(os.environ):
        if name.startswith("AWS_"):
            monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{proxy.server_port}")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)
    yield proxy
    proxy.stop()


@pytest.fixture
def url(request):
    return f"s3://{BUCKET}/{request.node.name}/main cluster+é=1"


def check_restore(cluster, tenant, url, version, *arguments):
    name = f"copy-{version}"
    cluster.run(
        "restore", url, "--tenant", tenant.name, "--as", name, "--version", version, *arguments
    )
    assert read_rows(cluster, name) == tenant.compute_rows(version)
    return name


def test_encrypted_backup_and_export_round_trip_and_show_no_secret(
    small_cluster, server, proxy, url, tmp_path, monkeypatch
):
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.port}/")
    (tmp_path / "key").write_bytes(random.Random(1).randbytes(32))
    key = ("--key-file", tmp_path / "key")
    tenant = ModeledTenant(small_cluster, "shop")
    write_large_rows(small_cluster, "shop", 100)
    with run_writers(tenant):
        small_cluster.run("backup", "start", url, *key)
        time.sleep(2)
    name = check_restore(small_cluster, tenant, url, max(tenant.commits), *key)
    assert read_large_rows(small_cluster, name, 100) == read_large_rows(small_cluster, "shop", 100)
    run_cirruskv("backup", "verify", url + "/", *key)

    version = parse_version(small_cluster.run("tenant", "export", "shop", url + "-export", *key))
    small_cluster.run("tenant", "import", url + "-export", "imported", *key)
    assert read_rows(small_cluster, "imported") == tenant.compute_rows(version)

    outputs = [
        small_cluster.run(*command, "--json").stdout
        for command in [("status",), ("backup", "status")]
    ]
    outputs += [str(small_cluster.read_events(name)) for name in small_cluster.get_node_names()]
    assert not any(SECRET_ACCESS_KEY in output for output in outputs)


def test_throttling_errors_and_lost_responses_are_retried(small_cluster, proxy, url):
    def lose_response(request):
        request.forward()
        return FaultyProxy.DISCONNECT

    faults = [
        lambda request: make_error_response(503, "SlowDown"),
        lambda request: make_error_response(500, "InternalError"),
        lambda request: make_error_response(400, "RequestTimeout"),
        lambda request: make_error_response(409, "ConditionalRequestConflict"),
        lambda request: (200, b"<ListBucketResult><Cont") if "list-type" in request.path else None,
        lambda request: FaultyProxy.DISCONNECT,
        lose_response,
    ]
    # Every third request fails.
    schedule = itertools.cycle([entry for fault in faults for entry in (fault, None, None)])
    proxy.intercept = lambda request: (fault := next(schedule)) and fault(request)
    tenant = ModeledTenant(small_cluster, "shop")
    with run_writers(tenant):
        small_cluster.run("backup", "start", url)
        time.sleep(3)
    version = max(tenant.commits)
    wait_until(lambda: get_backup_status(small_cluster)["latest_version"] >= version, "the backup")
    check_restore(small_cluster, tenant, url, version)
    assert len(get_backup_status(small_cluster)["windows"]) == 1
    small_cluster.run("tenant", "export", "shop", url + "-export")
    small_cluster.run("tenant", "import", url + "-export", "imported")
    assert read_rows(small_cluster, "imported") == tenant.compute_rows(version)


def test_listing_continues_after_short_and_empty_pages(small_cluster, server, proxy, url):
    page_statuses = []

    def return_short_page(request):
        """Returns one key instead of the requested count, and none on the first page."""
        if "list-type" not in request.path:
            return None
        page_statuses.append(request.forward()[0])
        target = re.sub(r"max-keys=\d+", "max-keys=1", request.path[1:])
        if "continuation-token" not in target:
            page = "<IsTruncated>true</IsTruncated>"
            page += "<NextContinuationToken>first+/=&amp;</NextContinuationToken>"
            return 200, f"<ListBucketResult>{page}</ListBucketResult>".encode()
        target = target.replace("continuation-token=first%2B%2F%3D%26&", "")
        return 200, server.send_request("GET", target)

    tenant = ModeledTenant(small_cluster, "shop")
    small_cluster.run("backup", "start", url)
    tenant.commit_transactions(20)
    small_cluster.run("backup", "stop")
    proxy.intercept = return_short_page
    check_restore(small_cluster, tenant, url, max(tenant.commits))
    assert len(page_statuses) >= 3 and set(page_statuses) == {200}


def test_commits_continue_while_the_server_hangs_and_the_backup_heals(small_cluster, proxy, url):
    tenant = ModeledTenant(small_cluster, "shop")
    small_cluster.run("backup", "start", url)
    is_released = threading.Event()
    proxy.intercept = lambda request: is_released.wait() and None
    try:
        with run_writers(tenant):
            wait_until(
                lambda: "too slow" in (get_backup_status(small_cluster)["error"] or ""), "a timeout"
            )
            commit_count = len(tenant.commits)
            wait_until(lambda: len(tenant.commits) > commit_count + 100, "further commits")
            assert get_backup_status(small_cluster)["lag_seconds"] > 5
    finally:
        is_released.set()
    version = max(tenant.commits)
    wait_until(lambda: get_backup_status(small_cluster)["latest_version"] >= version, "the backup")
    assert len(get_backup_status(small_cluster)["windows"]) == 1
    check_restore(small_cluster, tenant, url, sorted(tenant.commits)[commit_count // 2])


def test_restart_while_the_server_hangs_reports_a_lower_bound_of_the_lag(small_cluster, proxy, url):
    small_cluster.run("backup", "start", url)
    is_released = threading.Event()
    proxy.intercept = lambda request: is_released.wait() and None
    try:
        small_cluster.kill_nodes(*small_cluster.get_node_names())
        small_cluster.start()
        wait_until(lambda: get_backup_status(small_cluster)["lag_seconds"] > 1, "a lag")
        output = small_cluster.run("backup", "status").stdout
        assert "Restorable: unknown" in output and "Lag: at least" in output
        status = get_backup_status(small_cluster)
        assert not status["windows_known"] and status["error"] is not None
    finally:
        is_released.set()
    wait_until(lambda: get_backup_status(small_cluster)["windows"], "the windows")


def test_killed_restore_continues_when_it_is_repeated(small_cluster, proxy, url):
    tenant = ModeledTenant(small_cluster, "shop")
    write_large_rows(small_cluster, "shop", 400)
    small_cluster.run("backup", "start", url)
    tenant.commit_transactions(50)
    small_cluster.run("backup", "stop")
    is_released = threading.Event()
    proxy.intercept = lambda request: "-mutations-" in request.path and is_released.wait() and None
    restore = ("restore", url, "--tenant", "shop", "--as", "copy")
    try:
        with small_cluster.spawn(*restore) as process:
            next(line for line in process.stderr if " 0.0 MB" not in line)
            process.send_signal(signal.SIGKILL)
    finally:
        is_released.set()
    assert list_tenants(small_cluster) == ["default", "shop"]
    assert re.search(r"MB kept from an earlier command", small_cluster.run(*restore).stdout)
    assert read_rows(small_cluster, "copy") == tenant.compute_rows(max(tenant.commits))
    assert read_large_rows(small_cluster, "copy", 400) == read_large_rows(
        small_cluster, "shop", 400
    )


def test_https_needs_a_trusted_certificate(
    small_cluster, server, proxy, url, tmp_path, monkeypatch
):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=test"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate]
    subprocess.run(command, check=True, capture_output=True)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(certificate, key)
    tls_proxy = FaultyProxy(server.port, tls_context)
    try:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"https://127.0.0.1:{tls_proxy.server_port}")
        assert "certificate" in get_refusal(small_cluster, "backup", "start", url)
        monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate))
        tenant = ModeledTenant(small_cluster, "shop")
        small_cluster.run("backup", "start", url)
        tenant.commit_transactions(20)
        check_restore(small_cluster, tenant, url, max(tenant.commits))
    finally:
        tls_proxy.stop()


def test_each_upload_has_the_digest_that_object_lock_requires(small_cluster, proxy, url):
    def require_digest(request):
        digest = base64.b64encode(hashlib.md5(request.body).digest()).decode()
        if request.command == "PUT" and request.headers["Content-MD5"] != digest:
            return make_error_response(400, "InvalidRequest")
        return None

    proxy.intercept = require_digest
    small_cluster.run("backup", "start", url)
    small_cluster.run("tenant", "export", "default", url + "-export")
    run_cirruskv("backup", "verify", url + "-export")


def test_stalled_first_read_is_repeated(small_cluster, proxy, url):
    small_cluster.run("tenant", "export", "default", url)
    is_released = threading.Event()
    request_indexes = itertools.count()
    proxy.intercept = lambda request: next(request_indexes) == 0 and is_released.wait() and None
    try:
        run_cirruskv("backup", "verify", url)
    finally:
        is_released.set()


def test_session_token_is_sent_and_signed(small_cluster, proxy, url, monkeypatch):
    requests = []
    proxy.intercept = lambda request: requests.append(request.headers) or make_error_response(
        400, "ExpiredToken"
    )
    monkeypatch.setenv("AWS_SESSION_TOKEN", "token/+=")
    monkeypatch.setenv("AWS_REGION", "eu-west-1")
    assert "ExpiredToken" in get_refusal(small_cluster, "backup", "verify", url)
    [headers] = requests
    assert headers["x-amz-security-token"] == "token/+="
    assert re.search("/eu-west-1/s3/.*x-amz-security-token", headers["Authorization"])


def test_bad_settings_and_unsuitable_servers_are_named(small_cluster, proxy, url, monkeypatch):
    for bad_url in ("s3://", "s3:///prefix", f"s3://{BUCKET}/a/../b", "s3://host:9000/bucket"):
        assert "s3://BUCKET/PREFIX" in get_refusal(small_cluster, "backup", "start", bad_url)
    assert "NoSuchBucket" in get_refusal(small_cluster, "restore", "s3://absent/prefix")
    assert "holds no backup" in get_refusal(small_cluster, "restore", url)
    for name, value, expected_message in [
        ("AWS_ENDPOINT_URL", "", "AWS_ENDPOINT_URL must be set"),
        ("AWS_ACCESS_KEY_ID", "", "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set"),
        ("AWS_ACCESS_KEY_ID", "unknown", "InvalidAccessKeyId"),
        ("AWS_SECRET_ACCESS_KEY", "wrong", "SignatureDoesNotMatch"),
    ]:
        with monkeypatch.context() as patch:
            patch.setenv(name, value)
            assert expected_message in get_refusal(small_cluster, "backup", "start", url)

    def ignore_condition(request):
        status, body = request.forward()
        return (200, b"") if status == 412 else (status, body)

    proxy.intercept = ignore_condition
    assert "conditional writes" in get_refusal(small_cluster, "backup", "start", url)
    assert not get_backup_status(small_cluster)["running"]
