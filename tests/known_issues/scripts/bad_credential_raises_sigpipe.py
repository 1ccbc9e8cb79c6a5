"""The library's message about an unreadable credential kills the application with SIGPIPE.

Trigger: the reader of the application's stderr pipe has exited, SIGPIPE has its default action,
and `CIRRUSKV_CREDENTIAL` names a missing file. Expected: `fdb_create_database` returns an error.
CONTROL=1 keeps the pipe open. It needs no cluster.
"""

import os
import subprocess
import sys
import tempfile

PROGRAM = """
import fdb, os, signal
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
fdb.api_version(730)
try:
    fdb.open()
except fdb.FDBError as error:
    print(error.code, flush=True)
os._exit(0)
"""

with tempfile.NamedTemporaryFile("w") as cluster_file:
    print(f"unused@127.0.0.1:{os.environ.get('BASE_PORT', 24000)}", file=cluster_file, flush=True)
    read_descriptor, write_descriptor = os.pipe()
    if os.environ.get("CONTROL") != "1":
        os.close(read_descriptor)
    variables = {
        "FDB_CLUSTER_FILE": cluster_file.name,
        "CIRRUSKV_CREDENTIAL": cluster_file.name + ".missing",
    }
    result = subprocess.run(
        [sys.executable, "-c", PROGRAM],
        env=os.environ | variables,
        stdout=subprocess.PIPE,
        stderr=write_descriptor,
        text=True,
    )
has_passed = result.returncode == 0
print(
    f"{'PASS' if has_passed else 'FAIL'}: exit code {result.returncode}, output {result.stdout!r}"
)
sys.exit(0 if has_passed else 1)
