"""`restore --time T` restores commits that began after T, after a pause of one virtual machine.

Trigger: three machines run all roles. Each in turn pauses for 0.7 s, which its clocks omit, as in a
live migration; its wall clock is corrected 1.5 s later. The clocks of the other two are right. T
lies within the pause, so a refusal is correct too. CONTROL=1 pauses, but lets the clocks run.
"""

import datetime
import mmap
import subprocess
import time

from harness import Cluster, Outcome, is_refusal, run_scenario, run_transaction
from support_services_common import IS_CONTROL

PAUSE_SECONDS = 0.7
ROUND_COUNT = 12
# $CLOCK_FILE has the offsets in ns of the wall clock, and of the monotonic and boot clocks.
CLOCK_SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <time.h>
#define FIND_REAL(name) static __typeof__(name)* real; if (!real) real = dlsym(RTLD_NEXT, #name)
static int64_t read_offset(clockid_t id) {
  static volatile int64_t* offsets;
  if (!offsets) offsets = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), 0), 0);
  if (id == CLOCK_REALTIME) return offsets[0];
  return id == CLOCK_MONOTONIC || id == CLOCK_BOOTTIME ? offsets[1] : 0;
}
static struct timespec add_offset(struct timespec time, int64_t offset) {
  const int64_t ns = time.tv_sec * 1000000000LL + time.tv_nsec + offset;
  return (struct timespec){ns / 1000000000, ns % 1000000000};
}
int clock_gettime(clockid_t id, struct timespec* result) {
  FIND_REAL(clock_gettime);
  int64_t offset;
  do {
    offset = read_offset(id);
    if (real(id, result) != 0) return -1;
  } while (offset != read_offset(id));
  *result = add_offset(*result, offset);
  return 0;
}
int timerfd_settime(int timer, int flags, const struct itimerspec* value, struct itimerspec* old) {
  FIND_REAL(timerfd_settime);
  struct itimerspec shifted = *value;
  shifted.it_value = add_offset(value->it_value, -read_offset(CLOCK_MONOTONIC));
  return real(timer, flags, flags & TFD_TIMER_ABSTIME ? &shifted : value, old);
}
// A timer that has expired in the kernel during the pause does not wake the process again.
int epoll_wait(int poller, struct epoll_event* events, int count, int timeout_ms) {
  FIND_REAL(epoll_wait);
  return real(poller, events, count, timeout_ms < 0 ? 20 : timeout_ms);
}
"""


def start_shifted_node(cluster: Cluster, index: int, roles: str) -> memoryview:
    """Returns the node's two clock offsets, which the caller may change."""
    library = cluster.directory / "clock.so"
    if not library.exists():
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
        subprocess.run(command, input=CLOCK_SHIM, text=True, check=True)
    path = cluster.directory / f"clock-{index}"
    path.write_bytes(bytes(16))
    environment = {"LD_PRELOAD": str(library), "CLOCK_FILE": str(path)}
    cluster.start_nodes([index], roles, environment=environment)
    with open(path, "r+b") as clock_file:
        return memoryview(mmap.mmap(clock_file.fileno(), 16)).cast("q")


def run(cluster: Cluster) -> Outcome:
    offsets = [start_shifted_node(cluster, index, "stateless,log,storage") for index in range(3)]
    cluster.create_database()
    database = cluster.open_database()
    url = f"file://{cluster.directory}/backup"
    cluster.run_command("backup", "start", url)
    database[b"start_time"] = b"0"
    restore_times = []
    for round_index in range(ROUND_COUNT):
        time.sleep(2.3)
        index = round_index % 3
        with cluster.pause_nodes([index]):
            restore_times.append(time.time() + 0.2)
            pause_time = time.monotonic_ns()
            time.sleep(PAUSE_SECONDS)
            omitted_ns = 0 if IS_CONTROL else time.monotonic_ns() - pause_time
            offsets[index][0] -= omitted_ns
            offsets[index][1] -= omitted_ns
        database[b"start_time"] = b"%f" % time.time()
        time.sleep(1.5)
        offsets[index][0] = 0
    time.sleep(4)

    delays, refusal_count = [], 0
    for round_index, restore_time in enumerate(restore_times):
        name = f"restored-{round_index}"
        text = f"{datetime.datetime.fromtimestamp(restore_time, datetime.UTC):%FT%T.%fZ}"
        options = ("--tenant", "default", "--as", name, "--time", text)
        result = cluster.try_command("restore", url, *options)
        if is_refusal(result) and "not_restorable" in result.stderr:
            refusal_count += 1
            continue
        result.check_returncode()
        tenant = database.open_tenant(name.encode())
        start_time = float(run_transaction(tenant, lambda attempt: attempt[b"start_time"].value))
        if start_time > restore_time:
            delays.append(round(start_time - restore_time, 2))
    return Outcome(
        not delays,
        f"{len(delays)} of {ROUND_COUNT} restores have a commit that began after their time, by "
        f"{delays} s; {refusal_count} were refused",
    )


run_scenario(run, memory_mib=256)
