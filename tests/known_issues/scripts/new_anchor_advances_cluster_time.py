"""Keys expire early by the length of a pause of two coordinators that resume a second apart,
although every wall clock is right.

Trigger: two of the three coordinators' virtual machines pause for 8 s, which their monotonic and
boot clocks omit. One resumes, and the other about 1.2 s after the cluster serves again. The key's
transaction begins in between. CONTROL=1 resumes both together.
"""

import mmap
import signal
import subprocess
import threading
import time
from typing import Any

from harness import Cluster, Outcome, run_scenario, run_transaction
from support_services_common import IS_CONTROL, list_absent_keys, write_keys

LIFETIME_SECONDS = 6
PAUSE_SECONDS = 8
RESUME_DELAYS_SECONDS = (1.2, 1.1, 1.15, 1.2, 1.05, 1.15, 1.2)
WRITE_DELAY_SECONDS = 0.6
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


def list_indexes(cluster: Cluster, role: str) -> list[int]:
    nodes = cluster.get_status()["nodes"]
    addresses = {node["address"] for node in nodes if role in node["roles"]}
    return [index for index in cluster.nodes if cluster.get_address(index) in addresses]


def run(cluster: Cluster) -> Outcome:
    offsets = [start_shifted_node(cluster, index, "stateless") for index in range(3)]
    cluster.start_nodes(range(3, 6), "log,storage")
    cluster.create_database()
    database = cluster.open_database()
    write_keys(database, [b"other"], 3600)

    def resume_node(index: int, pause_time: int) -> None:
        offsets[index][1] -= time.monotonic_ns() - pause_time
        cluster.nodes[index].send_signal(signal.SIGCONT)

    lifetimes = []
    for round_index, resume_delay in enumerate(RESUME_DELAYS_SECONDS):
        time.sleep(4)
        if (coordinators := list_indexes(cluster, "coordinator")) != [0, 1, 2]:
            raise RuntimeError(f"expected the coordinators [0, 1, 2], got {coordinators}")
        (controller,) = list_indexes(cluster, "controller")
        first_index, second_index = set(coordinators) - {controller}
        for index in (first_index, second_index):
            cluster.nodes[index].send_signal(signal.SIGSTOP)
        pause_time = time.monotonic_ns()
        time.sleep(PAUSE_SECONDS)
        recovery_count = cluster.count_log_matches("recovery_completed")
        resume_node(first_index, pause_time)
        if IS_CONTROL:
            resume_node(second_index, pause_time)
        deadline = time.monotonic() + 10
        while cluster.count_log_matches("recovery_completed") == recovery_count:
            if time.monotonic() > deadline:
                raise TimeoutError("expected a recovery within 10 s of the pause's end")
            time.sleep(0.01)
        if not IS_CONTROL:
            threading.Timer(resume_delay, resume_node, (second_index, pause_time)).start()
        time.sleep(WRITE_DELAY_SECONDS)
        lifetimes.append(measure_lifetime(database, b"lease/%d" % round_index))
        if lifetimes[-1] < LIFETIME_SECONDS:
            break
    return Outcome(
        min(lifetimes) >= LIFETIME_SECONDS,
        f"keys with a time to live of {LIFETIME_SECONDS} s were gone after {lifetimes} s",
    )


run_scenario(run, memory_mib=256)
