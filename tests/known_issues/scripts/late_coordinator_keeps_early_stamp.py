"""Keys expire early after a pause of the commit proxy's machine, if one coordinator answers late.

Trigger: three machines run all roles. That of the commit proxy pauses for 0.7 s, which its clocks
omit. The clocks of the other two are right throughout. The key is written after the pause, while
one of those two stalls for 0.15 s. CONTROL=1 omits that stall.
"""

import mmap
import signal
import subprocess
import threading
import time
from typing import Any

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_services_common import IS_CONTROL, list_absent_keys, write_keys

LIFETIME_SECONDS = 2
PAUSE_SECONDS = 0.7
STALL_SECONDS = 0.15
ROUND_COUNT = 8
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


def measure_lifetime(database: Any, key: bytes) -> float:
    """Returns the seconds from before the commit of `key` until after its deletion."""
    start_time = time.monotonic()
    write_keys(database, [key], LIFETIME_SECONDS)
    while not run_transaction(database, lambda attempt: list_absent_keys(attempt, [key])):
        time.sleep(0.01)
    return round(time.monotonic() - start_time, 2)


def find_proxy_index(cluster: Cluster) -> int:
    nodes = cluster.get_status()["nodes"]
    address = next(node["address"] for node in nodes if "commit_proxy" in node["roles"])
    return next(index for index in cluster.nodes if cluster.get_address(index) == address)


def stall_node(cluster: Cluster, index: int) -> None:
    """Stops node `index` for STALL_SECONDS, and returns at once. Its clocks keep running."""
    process = cluster.nodes[index]
    process.send_signal(signal.SIGSTOP)
    threading.Timer(STALL_SECONDS, process.send_signal, [signal.SIGCONT]).start()


def run(cluster: Cluster) -> Outcome:
    offsets = [start_shifted_node(cluster, index, "stateless,log,storage") for index in range(3)]
    cluster.create_database()
    database = cluster.open_database()
    lifetimes = []
    for round_index in range(ROUND_COUNT):
        time.sleep(2)
        index = find_proxy_index(cluster)
        write_keys(database, [b"other"], 3600)
        time.sleep(0.1)
        with cluster.pause_nodes([index]):
            pause_time = time.monotonic_ns()
            time.sleep(PAUSE_SECONDS)
            omitted_ns = time.monotonic_ns() - pause_time
            offsets[index][0] -= omitted_ns
            offsets[index][1] -= omitted_ns
            if not IS_CONTROL:
                stall_node(cluster, (index + 1 + round_index % 2) % 3)
        lifetimes.append(measure_lifetime(database, b"lease/%d" % round_index))
        time.sleep(1)
        offsets[index][0] = 0
    return Outcome(
        min(lifetimes) >= LIFETIME_SECONDS,
        f"keys with a time to live of {LIFETIME_SECONDS} s were gone after {lifetimes} s",
    )


run_scenario(run, memory_mib=256)
