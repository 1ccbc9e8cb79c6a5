#!/usr/bin/env python3
"""Limits this machine's page cache, by occupying its other memory in a background process."""

import argparse
import fcntl
import mmap
import os
import signal
from pathlib import Path

from machine_usage import read_memory_bytes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("free_mib", type=int, help="the memory that stays available")
    parser.add_argument("lock_path", type=Path, help="locked while the reservation lasts")
    arguments = parser.parse_args()
    arguments.lock_path.parent.mkdir(parents=True, exist_ok=True)
    lock_file = arguments.lock_path.open("w")
    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    # If memory runs out, the kernel ends this process and no server.
    Path("/proc/self/oom_score_adj").write_text("1000")
    size = read_memory_bytes("MemAvailable") - arguments.free_mib * 2**20
    with mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
        if os.fork() == 0:
            os.closerange(0, 3)
            signal.pause()


if __name__ == "__main__":
    main()
