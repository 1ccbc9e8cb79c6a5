"""After 65 brief absences of a coordinator, `restore --time` refuses the older moments of its
window.

Trigger: of three coordinators, one has a wall clock that is 0.6 s ahead, and another is paused
70 times for 5 s. No clock steps. CONTROL=1 leaves all clocks correct. It takes 9 minutes.
"""

import subprocess
import time

from harness import Cluster, Outcome, run_scenario
from support_backup_tools import IS_CONTROL, format_time, get_backup_url, write_row

PAUSE_COUNT = 70
CLOCK_SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock_id, struct timespec* result) {
  static int (*real_clock_gettime)(clockid_t, struct timespec*);
  if (!real_clock_gettime) real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  const int status = real_clock_gettime(clock_id, result);
  if (status == 0 && clock_id == CLOCK_REALTIME) {
    const long nanoseconds = result->tv_nsec + 600000000;
    *result = (struct timespec){result->tv_sec + nanoseconds / 1000000000,
                                nanoseconds % 1000000000};
  }
  return status;
}
"""


def run(cluster: Cluster) -> Outcome:
    library = cluster.directory / "clock.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
    subprocess.run(command, input=CLOCK_SHIM, text=True, check=True)
    cluster.write_cluster_file(cluster.cluster_file, range(3))
    cluster.start_nodes([0])
    cluster.start_nodes([1], environment={} if IS_CONTROL else {"LD_PRELOAD": str(library)})
    cluster.start_nodes([2], "stateless")
    cluster.create_database()
    url = get_backup_url(cluster)
    cluster.run_command("backup", "start", url)
    write_row(cluster.open_database(), b"row", b"value")
    time.sleep(3)
    options = ("--tenant", "default", "--time", format_time(time.time()))
    time.sleep(3)
    cluster.run_command("restore", url, *options, "--as", "first-copy")
    for _ in range(PAUSE_COUNT):
        with cluster.pause_nodes([2]):
            time.sleep(5)
        time.sleep(2.2)
    result = cluster.try_command("restore", url, *options, "--as", "second-copy")
    return Outcome(result.returncode == 0, f"exit code {result.returncode}: {result.stderr}")


run_scenario(run, replica_count=2, memory_mib=512)
