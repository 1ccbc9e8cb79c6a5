"""While the volume of its credential stalls, a connected client runs nothing, not even
timeouts.

Trigger: the credential file is on a network or FUSE file system, whose server pauses for 15 s.
The cluster is healthy, and the client's connections are established. A read with a timeout of 1
s neither succeeds nor fails until the volume returns. CONTROL=1 keeps the credential on the
local disk. SERVERS=1 puts only the nodes' credential on the volume. Needs root and
libfuse3-dev.
"""

import ctypes
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from harness import Cluster, Outcome, get_error_code, run_scenario, wait_until
from support_clients import IS_CONTROL, start_database

CLONE_NEWNS = 0x20000
STALL_SECONDS = 15
AFFECTS_SERVERS = os.environ.get("SERVERS") == "1"


def mount_volume(cluster: Cluster, source: Path, mount_point: Path):
    """Mounts libfuse's example in a private mount namespace, which ends with this script."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    flags = subprocess.check_output(["pkg-config", "fuse3", "--cflags", "--libs"], text=True)
    program = cluster.directory / "passthrough_ll"
    example = "/usr/share/doc/libfuse3-dev/examples/passthrough_ll.c"
    subprocess.run(["cc", "-O2", "-w", example, *flags.split(), "-o", program], check=True)
    server = cluster.start_process(program, "-f", "-o", f"source={source}", mount_point)
    wait_until(mount_point.is_mount, "the FUSE mount", 10)
    return server


def run(cluster: Cluster) -> Outcome:
    cluster.enable_tls()
    source, mount_point = cluster.directory / "source", cluster.directory / "volume"
    source.mkdir()
    mount_point.mkdir()
    server = mount_volume(cluster, source, mount_point)
    try:
        if not IS_CONTROL:
            credential = cluster.directory / (
                "node.pem" if AFFECTS_SERVERS else "administrator.pem"
            )
            shutil.move(credential, source)
            credential.symlink_to(mount_point / credential.name)
        start_database(cluster)
        database = cluster.open_database()
        database[b"key"] = b"value"
        database.options.set_transaction_timeout(1000)
        server.send_signal(signal.SIGSTOP)
        resumption = threading.Timer(STALL_SECONDS, server.send_signal, [signal.SIGCONT])
        resumption.start()
        results = []
        while resumption.is_alive():
            start_time = time.monotonic()
            code = get_error_code(lambda: database[b"key"])
            results.append((time.monotonic() - start_time, code))
            time.sleep(0.05)
    finally:
        server.send_signal(signal.SIGCONT)
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    failure_count = sum(code != 0 for _, code in results)
    return Outcome(
        max(results)[0] < 3 and failure_count <= 1,
        f"{failure_count} of {len(results)} reads failed; with a timeout of 1 s, the slowest took "
        f"{max(results)[0]:.1f} s",
    )


run_scenario(run, memory_mib=512)
