"""Two rebooted coordinators with wrong clocks overrule the third, which runs and has not
rebooted.

Trigger: all three nodes stop. The third starts again, with correct clocks and its anchor. 2 s
later the other two machines have rebooted, and their wall clocks are two days ahead for 8 s. A
preloaded library gives them another boot id. CONTROL=1 keeps their boot id. $REPLICA_COUNT is 3
by default.
"""

import os
import subprocess
import time
from pathlib import Path

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_services_common import IS_CONTROL, list_absent_keys, write_keys

KEYS = [b"session/%d" % index for index in range(1000)]
LIFETIME_SECONDS = 86_400
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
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
    boot_id_file.write_text(BOOT_ID_PATH.read_text() if IS_CONTROL else "second-boot\n")
    offset_file = cluster.directory / "offset"
    offset_file.write_text(str(2 * LIFETIME_SECONDS))
    environment = {
        "LD_PRELOAD": f"{cluster.build_shim('wall_clock_offset')}:{library}",
        "WALL_CLOCK_OFFSET_FILE": str(offset_file),
        "BOOT_ID_FILE": str(boot_id_file),
    }
    cluster.write_cluster_file(cluster.cluster_file, range(3))
    cluster.start_nodes(range(3))
    cluster.create_database()
    database = cluster.open_database()
    write_keys(database, KEYS, LIFETIME_SECONDS)
    time.sleep(5)
    cluster.kill_nodes(range(3))

    cluster.start_nodes([2])
    time.sleep(2)
    cluster.start_nodes([0, 1], environment=environment)
    time.sleep(8)
    offset_file.unlink()
    cluster.require_injected_faults([0, 1])
    time.sleep(2)
    lost_keys = run_transaction(database, lambda transaction: list_absent_keys(transaction, KEYS))
    return Outcome(
        not lost_keys,
        f"{len(lost_keys)} of {len(KEYS)} keys with a lifetime of {LIFETIME_SECONDS} s are gone",
    )


run_scenario(run, replica_count=int(os.environ.get("REPLICA_COUNT", 3)), memory_mib=512)
