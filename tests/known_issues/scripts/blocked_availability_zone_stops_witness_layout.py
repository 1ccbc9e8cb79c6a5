"""With two availability zones and a witness, a one-way block of one stops all commits while it
lasts.

Trigger: az-0 and az-1 have three machines each, and az-2 has one stateless machine. `status`
says that one availability zone may fail. A firewall drops the connections that the nodes of one
large availability zone open to the others, for 40 s. CONTROL=1 drops both directions. Needs
root.
"""

import subprocess
import time

from harness import BASE_PORT, CIRRUSKV, Cluster, Outcome, run_scenario, wait_until
from support_core_zones import IS_CONTROL, CounterClient, get_index
from support_firewall import FIRST_GROUP_ID, Firewall

AVAILABILITY_ZONES = (0, 1, 2, 0, 1, 0, 1)
BLOCK_SECONDS = 40
MAX_GAP_SECONDS = 10


def block_connections(sources: list[int], destinations: list[int]) -> None:
    groups = ",".join(str(FIRST_GROUP_ID + index) for index in sources)
    ports = ",".join(str(BASE_PORT + index) for index in destinations)
    rule = f"meta skgid {{ {groups} }} tcp dport {{ {ports} }} drop"
    script = (
        f"table ip faults {{ chain output {{ type filter hook output priority 0\n{rule}\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def run(cluster: Cluster) -> Outcome:
    Firewall(cluster)
    for index, number in enumerate(AVAILABILITY_ZONES):
        command = [CIRRUSKV, "server", "--listen", cluster.get_address(index), "--memory", "512MiB"]
        command += ["--roles", "stateless" if number == 2 else "stateless,log,storage"]
        command += ["--zone", f"zone-{index}", "--availability-zone", f"az-{number}"]
        command += ["--data-directory", cluster.get_data_directory(index)]
        with open(cluster.directory / f"node-{index}.log", "a") as log_file:
            cluster.nodes[index] = cluster.start_process(*command, stdout=log_file, stderr=log_file)
    cluster.create_database()
    time.sleep(6)  # The controller may improve the role placement after 3 s.
    wait_until(
        lambda: cluster.get_status().get("fault_tolerance", {}).get("availability_zones"),
        "the tolerance of an availability zone",
    )
    controller_index = get_index(cluster.get_status()["controller"])
    blocked_number = 0 if AVAILABILITY_ZONES[controller_index] == 1 else 1
    inside = [index for index, number in enumerate(AVAILABILITY_ZONES) if number == blocked_number]
    outside = [index for index in cluster.nodes if index not in inside]
    client = CounterClient(cluster, "counter")
    time.sleep(2)

    block_time = time.monotonic()
    block_connections(inside, outside)
    if IS_CONTROL:
        block_connections(outside, inside)
    time.sleep(BLOCK_SECONDS)
    gap_seconds = client.get_longest_gap(block_time)
    return Outcome(
        gap_seconds < MAX_GAP_SECONDS,
        f"no commit for {gap_seconds:.1f} s of {BLOCK_SECONDS} s; "
        f"recovery: {cluster.get_status().get('recovery')}",
    )


run_scenario(run, memory_mib=512)
