"""A disk fault: each read of one file fails with EIO, as for a bad sector."""

import subprocess
from pathlib import Path

from harness import Cluster

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static int is_bad(int descriptor) {
  struct stat bad, actual;
  return stat(getenv("BAD_FILE_LINK"), &bad) == 0 && fstat(descriptor, &actual) == 0 &&
         bad.st_ino == actual.st_ino && bad.st_dev == actual.st_dev;
}
#define WRAP(name) \
  ssize_t name(int descriptor, void* buffer, size_t size, off_t offset) { \
    if (is_bad(descriptor)) { errno = EIO; return -1; } \
    ssize_t (*next)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, #name); \
    return next(descriptor, buffer, size, offset); \
  }
WRAP(pread) WRAP(pread64)
"""


def build_environment(cluster: Cluster) -> dict[str, str]:
    library = cluster.directory / "bad_sector.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
    subprocess.run(command, input=SOURCE, text=True, check=True)
    return {"LD_PRELOAD": str(library), "BAD_FILE_LINK": str(cluster.directory / "bad-file")}


def make_unreadable(cluster: Cluster, path: Path) -> None:
    (cluster.directory / "bad-file").symlink_to(path)
