"""Shared code of the client library scripts."""

import os
import re
import subprocess
from pathlib import Path

from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, Cluster

IS_CONTROL = os.environ.get("CONTROL") == "1"


def start_database(cluster: Cluster, node_count: int = 3) -> None:
    cluster.start_nodes(range(node_count), zone_count=node_count)
    cluster.create_database()


def build_program(cluster: Cluster, name: str, *libraries: str) -> Path:
    """Compiles `<name>.c`, links it with `libraries`, and returns the path of the executable."""
    cache = (BUILD_DIRECTORY / "CMakeCache.txt").read_text()
    (repository,) = re.findall(r"^CMAKE_HOME_DIRECTORY:INTERNAL=(.*)$", cache, re.MULTILINE)
    program = cluster.directory / name
    flags = ["-O2", "-pthread", f"-I{repository}/include", f"-L{BUILD_DIRECTORY}/lib"]
    flags += [f"-l{library}" for library in libraries]
    subprocess.run(["cc", SOURCE_DIRECTORY / f"{name}.c", *flags, "-o", program], check=True)
    return program
