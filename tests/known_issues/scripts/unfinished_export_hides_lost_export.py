"""An unfinished export makes `tenant import` use an older export than the newest complete one.

Trigger: the store loses the last manifest of the newest complete export, so the import fails, as it
should. The operator repeats the export, which is interrupted. The import then exits 0 with the rows
of the export before, and `backup verify` passes. CONTROL=1 omits the interrupted export.
"""

import time

from harness import CIRRUSKV, Cluster, Outcome, is_refusal, run_scenario, write_random_rows
from support_backup_tools import IS_CONTROL, get_backup_url, write_row


def run_test(cluster: Cluster) -> Outcome:
    cluster.start_nodes([0])
    cluster.create_database()
    database = cluster.open_database()
    url = get_backup_url(cluster, "export")
    for value in (b"first", b"second"):
        write_row(database, b"marker", value)
        cluster.run_command("tenant", "export", "default", url)

    def list_manifests() -> list[str]:
        paths = (cluster.directory / "export" / "manifests").glob("*/???")
        return sorted(str(path) for path in paths)

    (cluster.directory / list_manifests()[0]).unlink()  # The newest has the lowest name.
    manifest_count = len(list_manifests())
    if not IS_CONTROL:
        for batch in range(8):  # The export then takes several steps.
            keys = (b"bulk/%d/%d" % (batch, index) for index in range(50))
            write_random_rows(database, keys, 90_000)
        export = cluster.start_process(CIRRUSKV, "tenant", "export", "default", url)
        while len(list_manifests()) == manifest_count and export.poll() is None:
            time.sleep(0.001)
        export.kill()
        if export.wait() >= 0:
            raise RuntimeError(f"expected an interrupted export, got exit code {export.returncode}")
    verification = cluster.try_command("backup", "verify", url)
    result = cluster.try_command("tenant", "import", url, "copy")
    if is_refusal(result):
        return Outcome(True, f"refused: {result.stderr}")
    value = database.open_tenant(b"copy")[b"marker"]
    return Outcome(
        value == b"second",
        f"expected b'second' or a refusal, imported {value!r}; `backup verify` exited "
        f"{verification.returncode}",
    )


run_scenario(run_test, replica_count=1, memory_mib=512)
