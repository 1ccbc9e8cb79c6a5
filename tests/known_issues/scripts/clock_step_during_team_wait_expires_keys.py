"""A forward clock step deletes keys early if it begins while the cluster waits for a node after a
power loss, although the coordinators started with correct clocks and have run ever since.

Trigger: all machines reboot with correct clocks. The three coordinators start, and the recovery
waits for a storage node. 10 s later all wall clocks step two days ahead for 12 s, and the storage
nodes start meanwhile. A preloaded library supplies the boot id. CONTROL=1 starts the storage nodes
with the coordinators, and keeps the reboot and the step.
"""

import subprocess
import time

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_services_common import IS_CONTROL, list_absent_keys, write_keys

KEYS = [b"session/%d" % index for index in range(1000)]
LIFETIME_SECONDS = 86_400
BOOT_ID_SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
FILE* fopen64(const char* path, const char* mode) {
  FILE* (*real_fopen)(const char*, const char*) = dlsym(RTLD_NEXT, "fopen64");
  if (strcmp(path, "/proc/sys/kernel/random/boot_id") != 0) return real_fopen(path, mode);
  fputs("INJECTED boot id\n", stderr);
  return real_fopen(getenv("BOOT_ID_FILE"), mode);
}
FILE* fopen(const char* path, const char* mode) { return fopen64(path, mode); }
"""


def run(cluster: Cluster) -> Outcome:
    library = cluster.directory / "boot_id.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
    subprocess.run(command, input=BOOT_ID_SHIM, text=True, check=True)
    boot_id_file = cluster.directory / "boot_id"
    boot_id_file.write_text("first-boot\n")
    offset_file = cluster.directory / "offset"
    environment = {
        "LD_PRELOAD": f"{cluster.build_shim('wall_clock_offset')}:{library}",
        "WALL_CLOCK_OFFSET_FILE": str(offset_file),
        "BOOT_ID_FILE": str(boot_id_file),
    }
    cluster.start_nodes(range(3), "stateless,log", environment=environment)
    cluster.start_nodes(range(3, 6), "storage", environment=environment)
    cluster.create_database()
    database = cluster.open_database()
    write_keys(database, KEYS, LIFETIME_SECONDS)
    time.sleep(5)

    cluster.kill_nodes(range(6))
    boot_id_file.write_text("second-boot\n")
    cluster.start_nodes(range(3), "stateless,log", environment=environment)
    if IS_CONTROL:
        cluster.start_nodes(range(3, 6), "storage", environment=environment)
    time.sleep(10)
    cluster.require_injected_faults(range(3))
    phase = cluster.get_status().get("recovery", {}).get("phase")
    offset_file.write_text(str(2 * LIFETIME_SECONDS))
    time.sleep(4)
    if not IS_CONTROL:
        cluster.start_nodes(range(3, 6), "storage", environment=environment)
    time.sleep(8)
    offset_file.unlink()
    time.sleep(2)
    lost_keys = run_transaction(database, lambda transaction: list_absent_keys(transaction, KEYS))
    return Outcome(
        not lost_keys,
        f"{len(lost_keys)} of {len(KEYS)} keys with a lifetime of {LIFETIME_SECONDS} s are gone; "
        f"the recovery phase before the step was {phase}",
    )


run_scenario(run, memory_mib=256)
