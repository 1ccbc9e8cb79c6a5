"""Applies packet filters between chosen nodes. Requires: support_firewall.Firewall exists."""

import subprocess
from collections.abc import Iterable

from harness import BASE_PORT
from support_firewall import FIRST_GROUP_ID

CLIENT = 50  # The index that stands for all clients and commands.


def make_rules(sources: Iterable[int], targets: Iterable[int], action: str, mode: str) -> list[str]:
    """Mode `packets` matches every packet from `sources` to `targets`. Mode `connections` matches
    both directions of the connections that `sources` open to `targets`."""
    sources, targets = list(sources), list(targets)

    def match_connections(openers: list[int], listeners: list[int]) -> str:
        marks = ",".join(str(100 + index) for index in openers)
        ports = ",".join(str(BASE_PORT + index) for index in listeners)
        return f"meta l4proto tcp ct mark {{ {marks} }} ct original proto-dst {{ {ports} }}"

    if mode == "connections":
        return [f"{match_connections(sources, targets)} {action}"]
    return [
        f"{match_connections(sources, targets)} ct direction original {action}",
        f"{match_connections(targets, sources)} ct direction reply {action}",
    ]


def set_rules(rules: Iterable[str]) -> None:
    """Replaces all rules. Call it once before the nodes start, so that connections are marked."""
    lines = ["flush ruleset", "table inet links {", "chain output {"]
    lines += ["type filter hook output priority 0;"]
    lines += [f"ct state new meta skgid 0 ct mark set {100 + CLIENT}"]
    lines += [
        f"ct state new meta skgid {FIRST_GROUP_ID + i} ct mark set {100 + i}" for i in range(20)
    ]
    lines += ["}", "chain input {", "type filter hook input priority 0;", *rules, "}", "}", ""]
    subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)
