"""Shared code of the scripts about change feeds, expiry and queues."""

import os
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness import BUILD_DIRECTORY, Cluster, run_transaction

IS_CONTROL = os.environ.get("CONTROL") == "1"
TIME_TO_LIVE_KEY = b"\xff\xff/transaction/ttl_ms"
SKIP_CLAIMED_KEY = b"\xff\xff/transaction/skip_claimed"
CLAIM_WAIT_KEY = b"\xff\xff/transaction/claim_wait_ms"


def start_database(cluster: Cluster, node_count: int = 3) -> None:
    cluster.start_nodes(range(node_count), zone_count=node_count)
    cluster.create_database()


def get_repository_directory() -> Path:
    cache = (BUILD_DIRECTORY / "CMakeCache.txt").read_text()
    (repository,) = re.findall(r"^CMAKE_HOME_DIRECTORY:INTERNAL=(.*)$", cache, re.MULTILINE)
    return Path(repository)


def write_keys(tenant: Any, keys: Iterable[bytes], time_to_live_seconds: int) -> None:
    keys = list(keys)

    def set_keys(transaction: Any) -> None:
        transaction[TIME_TO_LIVE_KEY] = b"%d" % (time_to_live_seconds * 1000)
        for key in keys:
            transaction[key] = b"v"

    run_transaction(tenant, set_keys)


def list_absent_keys(transaction: Any, keys: list[bytes]) -> list[bytes]:
    values = [transaction[key] for key in keys]
    return [key for key, value in zip(keys, values, strict=False) if not value.present()]
