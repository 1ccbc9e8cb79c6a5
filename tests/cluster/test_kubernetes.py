"""Runs the commands and probes of the Kubernetes manifest as processes on loopback.

Only paths, ports and host names are replaced. No container engine and no Kubernetes takes part.
"""

import json
import os
import re
import shutil
import subprocess
import urllib.error
import urllib.request

import pytest
import yaml
from harness import (
    CIRRUSKV,
    REPOSITORY,
    UNTIL_INTERRUPTED,
    LocalCluster,
    finish_bench,
    run_cirruskv,
    wait_for_measured_commits,
    wait_until,
)

MANIFEST = yaml.safe_load((REPOSITORY / "packaging" / "kubernetes.yaml").read_text())
CONTAINER_FILE = (REPOSITORY / "packaging" / "Containerfile").read_text()
MANUAL = (REPOSITORY / "docs" / "kubernetes.md").read_text()
NAMESPACE = "default"


class Pod:
    def __init__(self, cluster, name, template, port):
        self.name = name
        self.host_name = f"{name}.cirruskv.{NAMESPACE}.svc"
        self.specification = template["spec"]
        (self.container,) = self.specification["containers"]
        self.ports = {"cirruskv": port, "metrics": port + 1}
        self.directory = cluster.directory / name
        self.directory.mkdir()
        self.replacements = {
            "/usr/bin/cirruskv": CIRRUSKV,
            "/var/lib/cirruskv": self.directory,
            "/etc/cirruskv": cluster.directory / "secret",
            "0.0.0.0": "127.0.0.1",
            self.host_name: "localhost",
        } | {
            f":{entry['containerPort']}": f":{self.ports[entry['name']]}"
            for entry in self.container["ports"]
        }
        fields = {
            "metadata.name": name,
            "metadata.namespace": NAMESPACE,
            "spec.nodeName": f"machine-{port}",
        } | {f"metadata.labels['{k}']": v for k, v in template["metadata"]["labels"].items()}
        self.variables = {
            entry["name"]: entry.get("value") or fields[entry["valueFrom"]["fieldRef"]["fieldPath"]]
            for entry in self.container["env"]
        }
        self.process = None

    def translate_text(self, text):
        text = re.sub(r"\$\((\w+)\)", lambda match: self.variables[match[1]], text)
        pattern = "|".join(map(re.escape, self.replacements))
        return re.sub(pattern, lambda match: str(self.replacements[match[0]]), text)

    def get_environment(self):
        variables = {name: self.translate_text(value) for name, value in self.variables.items()}
        return os.environ | variables | {"KUBERNETES_SERVICE_HOST": "unused"}

    def start(self):
        for container in self.specification["initContainers"]:
            subprocess.run(list(map(self.translate_text, container["command"])), check=True)
        entry_point = json.loads(re.search(r"^ENTRYPOINT (.*)", CONTAINER_FILE, re.MULTILINE)[1])
        command = list(map(self.translate_text, entry_point + self.container["args"]))
        with open(self.directory.with_suffix(".log"), "a") as log_file:
            self.process = subprocess.Popen(command, env=self.get_environment(), stderr=log_file)

    def delete(self):
        self.process.terminate()
        assert self.process.wait(self.specification["terminationGracePeriodSeconds"]) == 0

    def request_page(self, path, port_name="metrics"):
        url = f"http://127.0.0.1:{self.ports[port_name]}{path}"
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return None, str(error)

    def run_probe(self):
        probe = self.container["readinessProbe"]["httpGet"]
        return self.request_page(probe["path"], probe["port"])

    def is_ready(self):
        return self.run_probe()[0] == 200


@pytest.fixture
def cluster(tmp_path):
    """A created cluster, whose attribute `pods` has the pods of all StatefulSets."""
    cluster = LocalCluster(tmp_path)
    cluster.pods = []
    for item in MANIFEST["items"]:
        for index in range(item["spec"]["replicas"] if item["kind"] == "StatefulSet" else 0):
            name = f"{item['metadata']['name']}-{index}"
            port = cluster.base_port + 2 * len(cluster.pods)
            cluster.pods.append(Pod(cluster, name, item["spec"]["template"], port))
    pods_by_address = {f"{pod.host_name}:4500": pod for pod in cluster.pods}
    coordinators = re.search(r"--coordinators (?:\\\n)? *(\S+)", MANUAL)[1].split(",")
    addresses = [pods_by_address[address].translate_text(address) for address in coordinators]
    run_cirruskv("init", "--directory", tmp_path, "--coordinators", ",".join(addresses))
    (tmp_path / "secret").mkdir()
    for name in re.findall(r"--from-file setup/(\S+)", MANUAL):
        shutil.copy(tmp_path / name, tmp_path / "secret")
        (tmp_path / "secret" / name).chmod(0o444)
    try:
        for pod in cluster.pods:
            pod.start()
        wait_until(lambda: cluster.pods[0].run_probe()[0] == 503, "a running, unready pod")
        run_cirruskv("create", env=cluster.pods[0].get_environment())
        for pod in cluster.pods:
            wait_until(pod.is_ready, f"the readiness of {pod.name}")
        yield cluster
    finally:
        for pod in cluster.pods:
            if pod.process is not None:
                pod.process.kill()
                pod.process.wait()
            shutil.rmtree(pod.directory)


def test_no_pod_is_ready_while_a_replica_is_missing(cluster):
    wait_until(
        lambda: cluster.get_status()
        .get("fault_tolerance", {})
        .get("zones_after_availability_zone"),
        "the tolerance of an availability zone and a further zone",
    )
    deleted_pod, *other_pods = cluster.pods
    deleted_pod.delete()
    for pod in other_pods:
        wait_until(lambda pod=pod: pod.request_page("/health")[0] == 200, "a healthy node")
        assert not pod.is_ready()
    wait_until(lambda: "not fully replicated" in other_pods[0].run_probe()[1], "the cause")
    deleted_pod.start()
    wait_until(other_pods[0].is_ready, "the readiness after the restart")


def test_restart_by_the_probe_keeps_the_cluster_file_and_the_commits(cluster):
    bench = cluster.spawn("bench", "--workload", "list-append", "--rate", 200, *UNTIL_INTERRUPTED)
    wait_for_measured_commits(bench)
    for pod in cluster.pods[::3]:
        wait_until(pod.is_ready, f"the readiness of {pod.name}")
        pod.delete()
        content = (pod.directory / "cirruskv.cluster").read_text()
        assert content != (cluster.directory / "secret" / "cirruskv.cluster").read_text()
        pod.start()
        assert (pod.directory / "cirruskv.cluster").read_text().count(",") == content.count(",")
    finish_bench(bench)
    wait_until(cluster.pods[0].is_ready, "the readiness after the last restart")
    cluster.run("verify")


def test_only_the_monitoring_namespace_reaches_the_metrics():
    (policy,) = (item["spec"] for item in MANIFEST["items"] if item["kind"] == "NetworkPolicy")
    for item in MANIFEST["items"]:
        if item["kind"] == "StatefulSet":
            labels = item["spec"]["template"]["metadata"]["labels"]
            assert policy["podSelector"]["matchLabels"].items() <= labels.items()
    open_ports = [rule["ports"] for rule in policy["ingress"] if "from" not in rule]
    assert open_ports == [[{"port": 4500}]]
