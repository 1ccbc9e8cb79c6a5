#!/usr/bin/env python3
"""Installs conda-forge's SeaweedFS, the S3 server of the tests, below the given directory.

Debian has neither that server nor a conda client, so this uses the conda project's Python client.
"""

import asyncio
import os
import sys
from pathlib import Path

from rattler import install, solve


async def install_seaweedfs(prefix: Path) -> None:
    records = await solve(["conda-forge"], ["seaweedfs ==4.18"])
    await install(records, prefix, show_progress=False)


if __name__ == "__main__":
    asyncio.run(install_seaweedfs(Path(sys.argv[1]).resolve()))
    # rattler's worker threads can crash an interpreter that finalizes. A failure has raised above.
    os._exit(0)
