"""Sets with a time to live almost stop, although all wall clocks are right and other commits run.

Trigger: one of three coordinators stops answering. The virtual machine of another pauses for 3 s,
which its monotonic and boot clocks omit; its wall clock is right when it resumes. The measurement
begins once the silent coordinator has been replaced. CONTROL=1 lets the clocks run in that pause.
"""

import mmap
import subprocess
import threading
import time
from collections.abc import Callable

from harness import Cluster, Outcome, run_scenario, run_transaction, wait_until
from support_services_common import IS_CONTROL, write_keys

PAUSE_SECONDS = 3
WINDOW_SECONDS = 20
THREAD_COUNT = 4
MIN_RATE_SHARE = 0.25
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


def start_writers(commit: Callable[[], object]) -> list[float]:
    """Returns a list that receives the time of each acknowledgment."""
    commit_times: list[float] = []

    def repeat_commit() -> None:
        while True:
            commit()
            commit_times.append(time.monotonic())
            time.sleep(0.03)

    for _ in range(THREAD_COUNT):
        threading.Thread(target=repeat_commit, daemon=True).start()
    return commit_times


def list_coordinators(cluster: Cluster) -> list[str]:
    nodes = cluster.get_status().get("nodes", [])
    return [node["address"] for node in nodes if "coordinator" in node["roles"]]


def run(cluster: Cluster) -> Outcome:
    offsets = [start_shifted_node(cluster, index, "stateless") for index in range(3)]
    cluster.start_nodes(range(3, 6), "log,storage")
    cluster.start_nodes(range(6, 9), "stateless")
    cluster.create_database()
    database = cluster.open_database(170)
    expiring_times = start_writers(lambda: write_keys(database, [b"session"], 3600))
    plain_times = start_writers(lambda: run_transaction(database, lambda tr: tr.set(b"k", b"v")))
    time.sleep(6)
    first_coordinators = set(list_coordinators(cluster))
    with cluster.pause_nodes([1]):
        with cluster.pause_nodes([0]):
            pause_time = time.monotonic_ns()
            time.sleep(PAUSE_SECONDS)
            offsets[0][1] -= 0 if IS_CONTROL else time.monotonic_ns() - pause_time
        wait_until(lambda: set(list_coordinators(cluster)) - first_coordinators, "a replacement")
        time.sleep(3)
        start_time = time.monotonic()
        time.sleep(WINDOW_SECONDS)
    expiring_count, plain_count = (
        sum(commit_time > start_time for commit_time in commit_times)
        for commit_times in (expiring_times, plain_times)
    )
    return Outcome(
        expiring_count >= MIN_RATE_SHARE * plain_count > 0,
        f"in {WINDOW_SECONDS} s after the replacement, equal writers made {expiring_count} commits "
        f"with a time to live and {plain_count} without",
    )


run_scenario(run, memory_mib=256)
