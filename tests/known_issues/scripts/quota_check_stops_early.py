"""Above the storage quota, commits that shrink the tenant are refused as growth.

Trigger: a tenant exceeds its storage quota. One transaction halves the values of 4,000 rows.
Another clears 40 absent keys, as an idempotent removal of index entries does, and then halves
the value of one row. Both fail with `storage_quota_exceeded`, which no retry loop retries. The
control halves 1,000 rows, and clears 20 absent keys.
"""

from typing import Any

from harness import Cluster, Outcome, get_error_code, run_scenario, run_transaction
from support_fastpath_quota import IS_CONTROL, create_tenant, exceed_storage_quota

ROW_KEYS = [b"row/%05d" % index for index in range(1000 if IS_CONTROL else 4000)]
ABSENT_KEYS = [b"index/%02d" % index for index in range(20 if IS_CONTROL else 40)]
VALUE_BYTES = 200


def write_rows(transaction: Any, value_bytes: int) -> None:
    for key in ROW_KEYS:
        transaction.set(key, b"v" * value_bytes)


def shrink_document(transaction: Any) -> None:
    for key in ABSENT_KEYS:
        transaction.clear(key)
    transaction.set(b"document", b"v" * (VALUE_BYTES // 2))


def run(cluster: Cluster) -> Outcome:
    tenant = create_tenant(cluster)
    tenant[b"document"] = b"v" * VALUE_BYTES
    run_transaction(tenant, lambda each: write_rows(each, VALUE_BYTES))
    exceed_storage_quota(cluster, tenant)
    rows_code = get_error_code(
        lambda: run_transaction(tenant, lambda each: write_rows(each, VALUE_BYTES // 2))
    )
    document_code = get_error_code(lambda: run_transaction(tenant, shrink_document))
    return Outcome(
        rows_code == 0 and document_code == 0,
        f"halving {len(ROW_KEYS)} rows got error {rows_code}; halving one row after clearing "
        f"{len(ABSENT_KEYS)} absent keys got error {document_code}",
    )


run_scenario(run, memory_mib=512)
