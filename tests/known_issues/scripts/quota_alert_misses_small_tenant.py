"""A tenant above 90% of its storage quota must have the series of TenantNearStorageQuota.

45 larger tenants have no quota. With CONTROL=1, they do not exist.
"""

import subprocess
import time
import urllib.request

from harness import (
    BASE_PORT,
    CIRRUSKV,
    Cluster,
    Outcome,
    poll_until,
    run_scenario,
    write_random_rows,
)
from support_operator import IS_CONTROL

METRICS_ADDRESS = f"127.0.0.1:{BASE_PORT + 10}"


def has_quota_series() -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{METRICS_ADDRESS}/metrics", timeout=10) as response:
        return b'cirruskv_tenant_storage_quota_bytes{tenant="small"}' in response.read()


def reproduce_defect(cluster: Cluster) -> Outcome:
    command = [CIRRUSKV, "server", "--listen", cluster.get_address(0), "--metrics-tenant-names"]
    command += ["--data-directory", cluster.get_data_directory(0)]
    command += ["--metrics-listen", METRICS_ADDRESS]
    cluster.nodes[0] = cluster.start_process(*command, stderr=subprocess.DEVNULL)
    cluster.create_database()
    row_counts = {f"large-{index}": 1000 for index in range(0 if IS_CONTROL else 45)}
    row_counts["small"] = 200
    cluster.run_command("tenant", "create", *row_counts)
    database = cluster.open_database()
    for name, row_count in row_counts.items():
        keys = (b"%08d" % index for index in range(row_count))
        write_random_rows(database.open_tenant(name.encode()), keys, 2000)
    cluster.run_command("tenant", "quota", "small", "--storage", "300KB")
    time.sleep(10)
    has_series = poll_until(has_quota_series, 60)
    lines = cluster.run_command("tenant", "status", "small").splitlines()
    quota_use = [line for line in lines if line.startswith("quota_use.storage_bytes")]
    return Outcome(has_series, f"{quota_use}; /metrics has the tenant's quota: {has_series}")


if __name__ == "__main__":
    run_scenario(reproduce_defect, replica_count=1)
