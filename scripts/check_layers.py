#!/usr/bin/env python3
"""Checks each #include in src/ against the layers of CMakeLists.txt.

A layer may include itself and the layers that it uses, directly or not. A role includes no other
role.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path, PurePath


def read_permitted_layers(cmake_text: str) -> dict[str, set[str]]:
    """Maps each layer to those that it may include. Requires: layers follow their dependencies."""
    permitted_layers: dict[str, set[str]] = {}
    for layer, arguments in re.findall(r"cirrus_add_layer\((\w+)([^)]*)\)", cmake_text):
        dependencies = re.findall(r"\bcirrus_(\w+)", arguments)
        permitted_layers[layer] = {layer}.union(
            *(permitted_layers.get(dependency, ()) for dependency in dependencies)
        )
    return permitted_layers


def find_violations(repository: Path) -> Iterator[str]:
    permitted_layers = read_permitted_layers((repository / "CMakeLists.txt").read_text())
    for path in sorted(repository.glob("src/*/**/*")):
        if path.suffix not in (".cpp", ".h", ".inc"):
            continue
        layer, component, *_ = path.relative_to(repository / "src").parts
        for header in re.findall(r'^#include "(.+/.+)"', path.read_text(), re.MULTILINE):
            included_layer, included_component, *_ = PurePath(header).parts
            prefix = f"{path.relative_to(repository)} includes {header}, but"
            if included_layer in permitted_layers.keys() - permitted_layers[layer]:
                yield f"{prefix} layer {layer} does not use layer {included_layer}"
            elif layer == included_layer == "roles" and component != included_component:
                yield f"{prefix} role {component} must not include role {included_component}"


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(Path(__file__).resolve().parents[1])) or None)
