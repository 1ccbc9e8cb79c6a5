"""The restore of disk snapshots, as docs/disaster-recovery.md describes it."""

import re

from harness import Cluster, wait_until


def accept_plan(cluster: Cluster, *options: str) -> str:
    """Runs `recover`, and accepts the plan that it prints. Returns both outputs."""
    outputs = []

    def try_accept_plan() -> bool:
        listing = cluster.try_command("recover", *options)
        outputs[:] = [listing.stdout + listing.stderr]
        if not (plan_ids := re.findall(r"--accept-plan ([0-9a-f]{8})", listing.stdout)):
            return False
        result = cluster.try_command("recover", *options, "--accept-plan", plan_ids[0])
        outputs.append(result.stdout + result.stderr)
        return result.returncode == 0

    try:
        wait_until(try_accept_plan, "an accepted plan", 60)
    except TimeoutError as error:
        raise TimeoutError(f"{error}: {outputs}") from None
    return "\n".join(outputs)
