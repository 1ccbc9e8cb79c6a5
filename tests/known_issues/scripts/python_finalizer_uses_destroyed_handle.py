"""A Python process must exit normally if a global object's __del__ uses its database.

The object is in a reference cycle through its class's globals, so the garbage collector first runs
the binding's Database.__del__, which destroys the handle and keeps the pointer.
"""

import resource
import sys

from harness import Cluster, Outcome, run_scenario

CLIENT_SOURCE = """
import fdb
fdb.api_version(730)
database = fdb.open()
class Lease:
    def __init__(self, database):
        self.database = database
        database[b"lease"] = b"1"
    def __del__(self):
        try:
            del self.database[b"lease"]
        except Exception:
            pass
lease = Lease(database)
"""


def check_exit_code(cluster: Cluster) -> Outcome:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    cluster.start_nodes(range(3))
    cluster.create_database()
    exit_code = cluster.start_process(sys.executable, "-c", CLIENT_SOURCE).wait(60)
    if exit_code > 0:
        raise RuntimeError(f"the client failed before its exit; exit code: {exit_code}")
    return Outcome(exit_code == 0, f"exit code: {exit_code}")


if __name__ == "__main__":
    run_scenario(check_exit_code)
