// Limits the sum of all reads below $SLOW_DIRECTORY to $SLOW_BYTES_PER_SECOND, as a shared link does.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static double idle_seconds;  // The time at which the link has sent all reserved bytes.

static void wait_for_link(int descriptor, ssize_t byte_count) {
  char link_path[64], path[4096] = {0};
  const char* directory = getenv("SLOW_DIRECTORY");
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof path - 1) < 0 || strncmp(path, directory, strlen(directory)))
    return;
  for (; byte_count > 0; byte_count -= 65536) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    const double now_seconds = now.tv_sec + now.tv_nsec / 1e9;
    pthread_mutex_lock(&mutex);
    if (idle_seconds < now_seconds) idle_seconds = now_seconds;
    idle_seconds += (byte_count < 65536 ? byte_count : 65536) / atof(getenv("SLOW_BYTES_PER_SECOND"));
    const double delay_seconds = idle_seconds - now_seconds;
    pthread_mutex_unlock(&mutex);
    usleep(delay_seconds * 1e6);
  }
}

#define WRAP_READ(name)                                                          \
  ssize_t name(int descriptor, void* buffer, size_t size, off_t offset) {        \
    ssize_t (*read_file)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, #name);   \
    const ssize_t byte_count = read_file(descriptor, buffer, size, offset);      \
    wait_for_link(descriptor, byte_count);                                       \
    return byte_count;                                                           \
  }
WRAP_READ(pread)
WRAP_READ(pread64)
