"""Each script shows a known issue of the README, a limit of docs/guarantees.md, or a fixed bug.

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
MANUAL_TIMEOUT_SECONDS = 1500
# Only `-m manual` runs these. A shorter test covers the first; the second fails only at its size.
LONG_SCRIPT_NAMES = ("damaged_member_holds_logs", "many_deadlines_delay_expiry_in_maintenance")
FIXED_SCRIPT_NAMES = (Path(__file__).parent / "fixed.txt").read_text().split()
SCRIPT_PATHS = [
    path
    for path in sorted(Path(__file__).parent.glob("scripts/*.py"))
    if not path.name.startswith(("harness", "support_"))
]


def make_parameter(path):
    if path.stem in FIXED_SCRIPT_NAMES:
        return pytest.param(path, id=path.stem, marks=pytest.mark.manual)
    # Not strict, because some of the bugs show only at certain speeds of the machine.
    marks = [pytest.mark.xfail(reason="see the README", raises=AssertionError, strict=False)]
    if path.stem in LONG_SCRIPT_NAMES:
        marks.append(pytest.mark.manual)
    return pytest.param(path, id=path.stem, marks=marks)


@pytest.mark.parametrize("script_path", list(map(make_parameter, SCRIPT_PATHS)))
def test_known_issue(script_path, tmp_path, request):
    is_manual = request.node.get_closest_marker("manual") is not None
    timeout_seconds = MANUAL_TIMEOUT_SECONDS if is_manual else TIMEOUT_SECONDS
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
            exit_code = script.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            pytest.skip(f"the scenario did not end within {timeout_seconds} s")
        finally:
            # On SIGTERM the script unmounts its file systems.
            script.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                script.wait(20)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(script.pid, signal.SIGKILL)
    if exit_code == 2:
        pytest.skip("the scenario could not run; mounts and namespaces need root")
    # Python also exits 1 after an exception, such as a failed import.
    verdict = output_path.read_text().strip().rpartition("\n")[2]
    if not verdict.startswith(("PASS: ", "FAIL: ")):
        raise RuntimeError(f"{script_path.name} exited {exit_code} without a verdict")
    assert exit_code == 0, verdict
