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
# Ten times what the longest script takes in CI, so that only a hang reaches it.
TIMEOUT_SECONDS = 900
MANUAL_TIMEOUT_SECONDS = 3000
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


def run_script(script_path, output_path, timeout_seconds):
    """Returns the exit code. Raises TimeoutExpired, which no `xfail` accepts, after a hang."""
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
            return script.wait(timeout_seconds)
        finally:
            # On SIGTERM the script unmounts its file systems.
            script.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                script.wait(20)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(script.pid, signal.SIGKILL)


def test_hanging_script_is_an_error(tmp_path):
    script_path = tmp_path / "hang.py"
    script_path.write_text("import signal; signal.pause()")
    with pytest.raises(subprocess.TimeoutExpired):
        run_script(script_path, tmp_path / "output", timeout_seconds=0.1)


@pytest.mark.parametrize("script_path", list(map(make_parameter, SCRIPT_PATHS)))
def test_known_issue(script_path, tmp_path, request):
    is_manual = request.node.get_closest_marker("manual") is not None
    timeout_seconds = MANUAL_TIMEOUT_SECONDS if is_manual else TIMEOUT_SECONDS
    output_path = tmp_path / "output"
    exit_code = run_script(script_path, output_path, timeout_seconds)
    verdict = output_path.read_text().strip().rpartition("\n")[2]
    if exit_code == 2:
        pytest.skip(f"{script_path.name} could not run: {verdict}")
    # Python also exits 1 after an exception, such as a failed import.
    if not verdict.startswith(("PASS: ", "FAIL: ")):
        raise RuntimeError(f"{script_path.name} exited {exit_code} without a verdict")
    assert exit_code == 0, verdict
