"""Above the storage quota, versionstamped overwrites of equal size are soon refused for good.

Trigger: a tenant exceeds its storage quota. Each transaction replaces the 10-byte versionstamps
of 100 existing rows with `set_versionstamped_value`, so it adds no byte. After about 160
commits, every further one fails with `storage_quota_exceeded`, and so does a lease that adds
500 bytes, although the tenant has not grown. The control writes the same 10 bytes with `set`.
"""

import struct
from typing import Any

from harness import Cluster, Outcome, get_error_code, run_scenario, run_transaction
from support_fastpath_quota import IS_CONTROL, create_tenant, exceed_storage_quota

COMMIT_COUNT = 400
KEYS = [b"modified/%03d" % index for index in range(100)]
STAMP_BYTES = 10


def write_stamps(transaction: Any) -> None:
    for key in KEYS:
        if IS_CONTROL:
            transaction.set(key, b"s" * STAMP_BYTES)
        else:
            transaction.set_versionstamped_value(key, bytes(STAMP_BYTES) + struct.pack("<I", 0))


def count_stored_bytes(tenant: Any) -> int:
    return sum(len(row.key) + len(row.value) for row in tenant.get_range(b"", b"\xff"))


def run(cluster: Cluster) -> Outcome:
    tenant = create_tenant(cluster)
    tenant[b"job"] = b"payload"
    run_transaction(tenant, write_stamps)
    exceed_storage_quota(cluster, tenant)
    first_byte_count = count_stored_bytes(tenant)
    codes = [
        get_error_code(lambda: run_transaction(tenant, write_stamps)) for _ in range(COMMIT_COUNT)
    ]
    growth_bytes = count_stored_bytes(tenant) - first_byte_count
    lease_code = get_error_code(lambda: tenant.set(b"job", b"payload" + b"l" * 500))
    failed_indexes = [index for index, code in enumerate(codes) if code]
    return Outcome(
        not failed_indexes and lease_code == 0,
        f"{len(failed_indexes)} of {COMMIT_COUNT} overwrites failed with {set(codes) - {0}}, from "
        f"number {failed_indexes[:1]} on; the tenant grew by {growth_bytes} bytes; a lease of 500 "
        f"bytes then got error {lease_code}",
    )


run_scenario(run, memory_mib=512)
