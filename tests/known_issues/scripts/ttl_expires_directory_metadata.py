"""After the manual's `renew_session`, the directory layer's metadata expires, and permanent
rows are lost.

Trigger: no fault. One transaction calls `renew_session` of docs/expiry.md, with a lifetime of 1
s, and then `fdb.directory.create_or_open` of ("users", "alice"). Later transactions without a
time to live write to that directory, and create and fill ("users", "bob"). CONTROL=1 sets
`ttl_ms` to 0 after the call. The script runs the function from the manual's text.
"""

import re
import time
from typing import Any

import fdb
from harness import Cluster, Outcome, run_scenario, run_transaction
from support_services_common import IS_CONTROL, TIME_TO_LIVE_KEY, get_repository_directory

NAMES = ("alice", "bob")


def load_renew_session() -> Any:
    manual = (get_repository_directory() / "docs" / "expiry.md").read_text()
    (source,) = re.findall(r"^@fdb.transactional\ndef renew_session.*\n(?:    .*\n)+", manual, re.M)
    variables = {"fdb": fdb}
    exec(source.replace("1800000", "1000"), variables)
    return variables["renew_session"]


def run_registration(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    database = cluster.open_database(30)
    renew_session = load_renew_session()

    def register_first_user(transaction: Any) -> None:
        renew_session(transaction, b"session/a1b2", b"user=alice")
        if IS_CONTROL:
            transaction[TIME_TO_LIVE_KEY] = b"0"
        fdb.directory.create_or_open(transaction, ("users", "alice"))

    run_transaction(database, register_first_user)
    for name in NAMES:
        database[fdb.directory.create_or_open(database, ("users", name))["balance"]] = b"100"
    time.sleep(4)
    balances = {
        name: database[fdb.directory.create_or_open(database, ("users", name))["balance"]]
        for name in NAMES
    }
    return Outcome(
        all(balance == b"100" for balance in balances.values()),
        f"balances that were written without a time to live, after 4 s: {balances}",
    )


run_scenario(run_registration, replica_count=1, memory_mib=512)
