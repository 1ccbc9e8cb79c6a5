"""`cirruskv bench` and its scripts, against real processes."""

import json
import signal
import subprocess
import sys

from harness import (
    BUILD_DIRECTORY,
    REPOSITORY,
    UNTIL_INTERRUPTED,
    finish_bench,
    get_error_output,
    wait_for_measured_commits,
)

SHORT_RUN = ("--warmup", 0, "--duration", 0.5, "--json")
SMALL_TABLE = ("--tenants", 20, "--keys", 2000, "--clients", 16)


def start_long_run(cluster, arguments=SMALL_TABLE):
    """Returns the process once its measurement has commits."""
    bench = cluster.spawn("bench", *UNTIL_INTERRUPTED, *arguments)
    wait_for_measured_commits(bench)
    return bench


def run_bench(cluster, *arguments):
    report = finish_bench(start_long_run(cluster, arguments), timeout_seconds=180)
    assert report["commits"] > 0
    return report


def run_script(name, *arguments):
    command = [sys.executable, REPOSITORY / "benchmarks" / name, *map(str, arguments)]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def test_workloads_pass_their_checks(small_cluster, tmp_path):
    for name in ("tenant-mix", "point-read", "range-read", "blind-write", "read-modify-write"):
        report = run_bench(small_cluster, "--workload", name, *SMALL_TABLE)
        assert report["commits_per_server_core"] > 0
    for name in ("hot-range", "queue", "conflict-ranges", "sequential-keys"):
        run_bench(small_cluster, "--workload", name, "--clients", 8)
    run_bench(small_cluster, "--workload", "wide-clear", "--clear-keys", 500, "--clients", 4)
    run_bench(small_cluster, "--workload", "large-values", "--keys", 50, "--clients", 2)
    run_bench(small_cluster, "--workload", "reverse-scan", "--keys", 20000, "--clients", 2)
    assert "read_version" in run_bench(small_cluster, "--workload", "latency")["latency_ms"]
    history_path = tmp_path / "history.jsonl"
    run_bench(small_cluster, "--workload", "list-append", "--history", history_path)
    assert "final_list" in json.loads(history_path.read_text().splitlines()[-1])


def test_change_feed_passes_its_checks_through_the_loss_of_a_node(cluster):
    bench = start_long_run(cluster, ("--workload", "change-feed", "--clients", 50))
    cluster.kill_nodes(cluster.find_nodes("commit_proxy")[0], cluster.find_nodes("storage")[0])
    cluster.start()
    cluster.wait_until_healthy()
    assert finish_bench(bench)["latency_ms"]["delivery"]["p50"] > 0


def test_work_queue_passes_its_checks_through_the_loss_of_a_node(cluster):
    bench = start_long_run(cluster, ("--workload", "work-queue", "--keys", 20))
    cluster.kill_nodes(cluster.find_nodes("commit_proxy")[0], cluster.find_nodes("storage")[0])
    cluster.start()
    cluster.wait_until_healthy()
    assert finish_bench(bench)["commits"] > 0


def test_expiry_passes_its_checks_through_the_loss_of_a_node(cluster):
    bench = start_long_run(cluster, ("--workload", "expiry", "--clients", 50, "--ttl-ms", 1000))
    cluster.kill_nodes(cluster.find_nodes("commit_proxy")[0], cluster.find_nodes("storage")[0])
    cluster.start()
    cluster.wait_until_healthy()
    assert finish_bench(bench)["latency_ms"]["expiry_lag"]["p50"] > 0


def test_expensive_requests_have_the_expected_results(small_cluster):
    # Each client starts with another request, and the run ends only after all have finished.
    sizes = ("--keys", 8000, "--value-bytes", 10000, "--scan-rows", 1000, "--clients", 14)
    run_bench(small_cluster, "--workload", "expensive-requests", *sizes)


def test_library_runs_in_both_key_modes(small_cluster):
    library = (
        "--library",
        BUILD_DIRECTORY / "lib" / "libfdb_c.so",
        "--processes",
        2,
        "--threads",
        2,
    )
    for key_mode in ("tenants", "prefixes"):
        run_bench(small_cluster, *library, "--key-mode", key_mode, *SMALL_TABLE)


def test_neighbor_is_reported_apart(small_cluster):
    neighbor = ("--neighbor", "hot-range", "--neighbor-clients", 20)
    report = run_bench(small_cluster, *SMALL_TABLE, "--rate", 200, *neighbor)
    assert report["offered_rate"] == 200
    assert [entry["workload"] for entry in report["neighbors"]] == ["hot-range"]


def test_audit_passes_after_every_node_restarts(small_cluster):
    bench = start_long_run(small_cluster)
    small_cluster.kill_nodes(*small_cluster.get_node_names())
    bench.send_signal(signal.SIGINT)
    small_cluster.start()
    output, errors = bench.communicate(timeout=120)
    assert bench.returncode == 0, errors
    assert json.loads(output)["audited"]


def test_removed_key_fails_the_run(small_cluster):
    bench = start_long_run(small_cluster)
    tenant = small_cluster.run("shell", "-e", "tenants table").stdout.split()[0]
    small_cluster.run("shell", "--tenant", tenant, "-e", "clear session/00000003")
    bench.send_signal(signal.SIGINT)
    output, errors = bench.communicate(timeout=120)
    assert bench.returncode == 1, errors
    assert json.loads(output)["violations"] > 0


def test_partition_reports_merge(small_cluster, tmp_path):
    for index in range(2):
        small_cluster.run("bench", *SMALL_TABLE, "--load-only", "--partition", f"{index}/2")
    runs = [
        small_cluster.spawn("bench", *SMALL_TABLE, *SHORT_RUN, "--partition", f"{index}/3")
        for index in range(3)
    ]
    lines = [run.communicate(timeout=120)[0] for run in runs]
    (tmp_path / "reports").write_text("".join(lines))
    merged = run_script("merge_reports.py", "--runs", 3, tmp_path / "reports")
    assert merged["commits"] == sum(json.loads(line)["commits"] for line in lines)
    medians = [json.loads(line)["latency_ms"]["writing"]["p50"] for line in lines]
    assert min(medians) <= merged["latency_ms"]["writing"]["p50"] <= max(medians)
    assert merged["median_run_latency_ms"]["writing"]["p50"] == sorted(medians)[1]


def test_bad_arguments_are_named(small_cluster):
    def get_error(*arguments):
        return get_error_output("bench", "--cluster-file", small_cluster.cluster_file, *arguments)

    assert "choose one of tenant-mix" in get_error("--workload", "absent")
    assert "absent.so" in get_error("--library", "/absent.so")
    assert "3/3" in get_error("--partition", "3/3")
    assert "too few" in get_error("--clients", 1, "--processes", 2)
    assert "tenant_not_found" in get_error("--skip-load", "--dataset", "absent")


def test_tenant_with_the_name_of_the_dataset_keeps_its_keys(small_cluster):
    small_cluster.run("tenant", "create", "shop")
    shell = ("shell", "--tenant", "shop", "--execute")
    small_cluster.run(*shell, "set seat alice")
    for name in ("list-append", "sequential-keys"):
        run_bench(small_cluster, "--workload", name, "--dataset", "shop", "--clients", 16)
    assert small_cluster.run(*shell, "getrange").stdout == "seat alice\n"
