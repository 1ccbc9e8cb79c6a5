"""An import during an accepted forward step of the destination's clocks shortens every
deadline.

Trigger: the destination's wall clocks are two days ahead until it accepts that step. A tenant
is imported, the clocks are corrected, and only then `resume-expiry` runs. No machine reboots.
CONTROL=1 corrects the clocks before the import.
"""

import time

from harness import Cluster, Outcome, is_refusal, run_scenario, run_transaction, wait_until
from support_backup_tools import get_backup_url
from support_services_common import IS_CONTROL, list_absent_keys, write_keys

KEYS = [b"session/%d" % index for index in range(1000)]
LIFETIME_SECONDS = 86_400
OFFSET_SECONDS = 2 * LIFETIME_SECONDS


def wait_for_acceptances(cluster: Cluster, count: int) -> None:
    wait_until(lambda: cluster.count_log_matches("clock_step_accepted") >= count, "acceptance", 150)
    time.sleep(3)


def run(source: Cluster) -> Outcome:
    source.start_nodes([0])
    source.create_database()
    source.run_command("tenant", "create", "shop")
    write_keys(source.open_database().open_tenant(b"shop"), KEYS, LIFETIME_SECONDS)
    url = get_backup_url(source)
    source.run_command("tenant", "export", "shop", url)

    (source.directory / "destination").mkdir()
    cluster = Cluster(source.directory / "destination", 1, source.memory_mib)
    cluster.processes = source.processes
    cluster.write_cluster_file(cluster.cluster_file, [1])
    offset_file = cluster.directory / "offset"
    environment = {
        "LD_PRELOAD": cluster.build_shim("wall_clock_offset"),
        "WALL_CLOCK_OFFSET_FILE": str(offset_file),
    }
    cluster.start_nodes([1], environment=environment)
    cluster.create_database()
    time.sleep(3)
    offset_file.write_text(str(OFFSET_SECONDS))
    wait_for_acceptances(cluster, 1)
    if IS_CONTROL:
        offset_file.unlink()
        time.sleep(3)

    if is_refusal(result := cluster.try_command("tenant", "import", url, "shop")):
        return Outcome(True, f"the import is refused: {result.stderr}")
    offset_file.unlink(missing_ok=True)
    wait_for_acceptances(cluster, 2)
    cluster.run_command("tenant", "resume-expiry", "shop")
    time.sleep(5)
    tenant = cluster.open_database().open_tenant(b"shop")
    lost_keys = run_transaction(tenant, lambda transaction: list_absent_keys(transaction, KEYS))
    return Outcome(
        not lost_keys,
        f"{len(lost_keys)} of {len(KEYS)} keys with a lifetime of {LIFETIME_SECONDS} s are gone",
    )


run_scenario(run, replica_count=1, memory_mib=512)
