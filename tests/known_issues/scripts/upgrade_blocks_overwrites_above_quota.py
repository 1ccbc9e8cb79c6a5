"""During a rolling upgrade from 0.4.0, a tenant above its storage quota cannot overwrite or move a
row while its commit proxies are upgraded and its storage team is not.

Trigger: the three stateless nodes upgrade first, one at a time. With CONTROL=1 the three storage
nodes upgrade first. It needs $RELEASE_0_4_BUILD_DIRECTORY.
"""

import os
import time
from pathlib import Path
from typing import Any

import harness
from harness import Cluster, Outcome, get_error_code, run_scenario, run_transaction, wait_until
from support_fastpath_quota import IS_CONTROL, TENANT_NAME, create_tenant, exceed_storage_quota

TIMEOUT_SECONDS = 15


def move_row(transaction: Any) -> None:
    (row,) = transaction.get_range(b"queue/", b"queue0", limit=1)
    del transaction[row.key]
    transaction[b"queue/" + os.urandom(8)] = row.value


def try_commits(tenant: Any) -> dict[str, int]:
    """Returns the error codes of two transactions that add no bytes."""
    return {
        "overwrite": get_error_code(lambda: tenant.set(b"session", os.urandom(100))),
        "move": get_error_code(lambda: run_transaction(tenant, move_row)),
    }


def run_test(cluster: Cluster) -> Outcome:
    current_program = harness.CIRRUSKV
    harness.CIRRUSKV = Path(os.environ["RELEASE_0_4_BUILD_DIRECTORY"]) / "bin" / "cirruskv"
    tenant = create_tenant(cluster)
    tenant[b"session"] = tenant[b"queue/12345678"] = os.urandom(100)
    exceed_storage_quota(cluster, tenant)
    tenant = cluster.open_database(TIMEOUT_SECONDS).open_tenant(TENANT_NAME.encode())
    if any((old_codes := try_commits(tenant)).values()):
        raise RuntimeError(f"expected no error on 0.4.0, got {old_codes}")

    harness.CIRRUSKV = current_program
    indexes, role = (range(6, 9), "storage") if IS_CONTROL else (range(3), "stateless")
    for index in indexes:
        cluster.nodes[index].terminate()
        cluster.nodes[index].wait()
        cluster.start_nodes([index], role)
        time.sleep(4)
        wait_until(cluster.is_fully_replicated, f"full replication after node {index}")
    codes = try_commits(tenant)
    clear_code = get_error_code(lambda: tenant.clear(b"filler/0"))
    return Outcome(
        not any(codes.values()),
        f"with the {role} nodes upgraded and a timeout of {TIMEOUT_SECONDS} s, the error codes "
        f"are {codes}, and {clear_code} for a clear; on 0.4.0 they were {old_codes}",
    )


run_scenario(run_test, memory_mib=512)
