"""Shared steps of the scripts on forced recoveries, backups and expiry."""

import os
import sys
import time

IS_CONTROL = os.environ.get("CONTROL") == "1"
TIME_TO_LIVE_KEY = b"\xff\xff/transaction/ttl_ms"


def print_progress(*values: object) -> None:
    if os.environ.get("VERBOSE"):
        print(time.strftime("%T"), *values, file=sys.stderr, flush=True)
