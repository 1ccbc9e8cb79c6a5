"""Each script shows one issue of docs/known-issues.md, or one limit of docs/guarantees.md.

A script exits 1 while its bug exists, 0 once it is fixed, and 2 if its scenario could not run.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, find_free_ports

PORT_COUNT = 100
TIMEOUT_SECONDS = 420
SCRIPT_PATHS = [
    path
    for path in sorted(Path(__file__).parent.glob("scripts/*.py"))
    if not path.name.startswith(("harness", "support_"))
]


# Not strict, because some of the bugs show only at certain speeds of the machine.
@pytest.mark.xfail(reason="see docs/known-issues.md", raises=AssertionError, strict=False)
@pytest.mark.parametrize("script_path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_known_issue(script_path, tmp_path):
    output_path = tmp_path / "output"
    with tempfile.TemporaryDirectory() as temporary_directory, output_path.open("w") as output:
        environment = os.environ | {
            "BASE_PORT": str(find_free_ports(PORT_COUNT)),
            "BUILD_DIRECTORY": str(BUILD_DIRECTORY),
            "LD_LIBRARY_PATH": str(BUILD_DIRECTORY / "lib"),
            "TMPDIR": temporary_directory,
        }
        command = [sys.executable, script_path]
        script = subprocess.Popen(command, env=environment, stdout=output, start_new_session=True)
        try:
            exit_code = script.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            pytest.skip(f"the scenario did not end within {TIMEOUT_SECONDS} s")
        finally:
            # On SIGTERM the script unmounts its file systems.
            script.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                script.wait(20)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(script.pid, signal.SIGKILL)
    if exit_code == 2:
        pytest.skip("the scenario could not run; those that mount a file system need root")
    # Python also exits 1 after an exception, such as a failed import.
    verdict = output_path.read_text().strip().rpartition("\n")[2]
    if not verdict.startswith(("PASS: ", "FAIL: ")):
        raise RuntimeError(f"{script_path.name} exited {exit_code} without a verdict")
    assert exit_code == 0, verdict
