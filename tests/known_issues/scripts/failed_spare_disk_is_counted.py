"""/safe-to-stop, `status` and `maintenance` count an idle log node whose disk accepts no write.

Trigger: nine zones, of which four accept logs. The ext4 file system of the idle log node is frozen
(FAULT=frozen, the default), turns read-only after an error (FAULT=read_only), or has no free inode
(FAULT=no_inodes). 20 s later a zone with a log is approved, and stopped with SIGTERM. CONTROL=1
leaves the file system working. Needs root and a loop device.
"""

import ctypes
import os
import subprocess
import time

from harness import Cluster, Outcome, run_scenario
from support_core_zones import CounterClient
from support_operator_fleet import IS_CONTROL, Fleet

CLONE_NEWNS = 0x20000
FAULT = os.environ.get("FAULT", "frozen")
MAX_GAP_SECONDS = 5
SPARE_INDEX = 8


def run_program(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True)


def test_approved_stop(cluster: Cluster, fleet: Fleet) -> Outcome:
    time.sleep(20)
    client = CounterClient(cluster, "counter")
    status = cluster.get_status()
    log_indexes = fleet.list_role_indexes("log", status)
    index = max(set(log_indexes) - {SPARE_INDEX})
    http_status, body = fleet.fetch_stop_advice(index)
    maintenance = cluster.try_command("maintenance", "--zone", f"zone-{index}", "--duration", "5m")
    figure = (
        f"logs on {log_indexes}; `status` said that {status['fault_tolerance']['zones']} zone may "
        f"fail, with the problems {status['problems']}; /safe-to-stop gave {http_status} "
        f"{body!r}; `maintenance` exited {maintenance.returncode}"
    )
    if http_status != 200 and maintenance.returncode and not status["fault_tolerance"]["zones"]:
        return Outcome(True, figure)
    stop_time = time.monotonic()
    fleet.stop_nodes([index])
    time.sleep(25)
    gap_seconds = client.get_longest_gap(stop_time)
    return Outcome(
        gap_seconds < MAX_GAP_SECONDS,
        f"{figure}; after the stop, no commit for {gap_seconds:.1f} s of 25 s; "
        + fleet.describe_problems(300),
    )


def run_test(cluster: Cluster) -> Outcome:
    image, mount_point = cluster.directory / "disk.img", cluster.get_data_directory(SPARE_INDEX)
    mount_point.mkdir()
    run_program("truncate", "--size", "8G", image)
    run_program(
        "mkfs.ext4", "-q", "-N", 1024, "-E", "lazy_itable_init=1,lazy_journal_init=1", image
    )
    run_program("mount", "-o", "loop,noinit_itable,errors=remount-ro", image, mount_point)
    try:
        (mount_point / "lost+found").rmdir()
        fleet = Fleet(cluster)
        for index in range(SPARE_INDEX):
            fleet.add_node(index, f"zone-{index}", "stateless,storage" if index < 5 else "log")
        cluster.create_database()
        time.sleep(5)  # The controller may improve the role placement after 3 s.
        fleet.add_node(SPARE_INDEX, f"zone-{SPARE_INDEX}", "log")
        time.sleep(5)
        fleet.wait_for_full_replication()
        nodes = {node["address"]: node for node in cluster.get_status()["nodes"]}
        if roles := nodes[cluster.get_address(SPARE_INDEX)]["roles"]:
            raise RuntimeError(f"expected no roles on node {SPARE_INDEX}, got {roles}")
        if not IS_CONTROL and FAULT == "frozen":
            run_program("fsfreeze", "--freeze", mount_point)
        elif not IS_CONTROL and FAULT == "no_inodes":
            for file_index in range(os.statvfs(mount_point).f_ffree):
                (mount_point / f"other-{file_index}").touch()
        elif not IS_CONTROL:
            run_program("mount", "-o", "remount,abort", mount_point)
        return test_approved_stop(cluster, fleet)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], stderr=subprocess.DEVNULL)
        cluster.kill_processes()
        run_program("umount", mount_point)


if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
    raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
run_program("mount", "--make-rprivate", "/")
run_scenario(run_test, memory_mib=512)
