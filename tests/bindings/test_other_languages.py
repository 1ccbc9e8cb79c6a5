"""A C program, and the Go, Java and Node.js bindings, unchanged from their registries."""

import platform
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, REPOSITORY, find_free_ports
from test_future_completion import PROLOGUE

TIMEOUT_SECONDS = 600
SANITIZERS_BY_PRESET = {"sanitize": "address,undefined", "thread": "thread"}

# A toolchain from elsewhere is as good, so a package is installed only if its program is missing.
DEBIAN_PACKAGES = {"go": "golang-go", "mvn": "maven default-jdk-headless", "npm": "npm"}


def install_if_missing(program):
    if program in DEBIAN_PACKAGES and shutil.which(program) is None:
        installer = REPOSITORY / "scripts" / "install-packages.sh"
        subprocess.run([installer, "-"], input=DEBIAN_PACKAGES[program], text=True, check=True)


@pytest.fixture
def run_in_project(tmp_path, client_environment):
    """Returns a function that runs a command in a copy of a language's directory."""

    def run_command(language, *command):
        install_if_missing(command[0])
        directory = tmp_path / language
        shutil.copytree(Path(__file__).parent / language, directory, dirs_exist_ok=True)
        result = subprocess.run(
            command,
            cwd=directory,
            env=client_environment,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
        assert result.returncode == 0, f"{command}:\n{result.stdout}{result.stderr}"
        return result.stdout

    return run_command


@pytest.mark.parametrize("thread_count", [1, 3])
def test_c_program_races_cancellation_with_completion(
    run_in_project, client_environment, thread_count
):
    flags = [client_environment[name] for name in ("CGO_CFLAGS", "CGO_LDFLAGS")]
    run_in_project("c", "clang-19", "-Wall", "-Werror", "stress.c", *flags, "-lfdb_c", "-pthread")
    variable = f"FDB_NETWORK_OPTION_CLIENT_THREADS_PER_VERSION={thread_count}"
    assert "all checks passed" in run_in_project("c", "env", variable, "./a.out")


def build_with_sanitizers(run_in_project, source_name, preset):
    """Builds a.out against the preset's library, and returns the variables that it needs."""
    library_directory = BUILD_DIRECTORY / preset / "lib"
    flags = [f"-fsanitize={SANITIZERS_BY_PRESET[preset]}", "-fsanitize-link-c++-runtime"]
    flags += [f"-I{REPOSITORY / 'include'}", f"-L{library_directory}", "-lfdb_c", "-lstdc++"]
    run_in_project("c", "clang-19", source_name, *flags, "-pthread")
    return [f"LD_LIBRARY_PATH={library_directory}"]


@pytest.mark.sanitized_library
@pytest.mark.parametrize("thread_count", [1, 3])
@pytest.mark.parametrize("preset", SANITIZERS_BY_PRESET)
def test_c_program_with_sanitizers(run_in_project, preset, thread_count):
    variables = build_with_sanitizers(run_in_project, "stress.c", preset)
    variables.append(f"FDB_NETWORK_OPTION_CLIENT_THREADS_PER_VERSION={thread_count}")
    assert "all checks passed" in run_in_project("c", "env", *variables, "./a.out")


@pytest.fixture
def run_without_cluster(run_in_project, client_environment, tmp_path):
    """Returns a function that builds a C program, and runs it against an unavailable cluster."""

    def build_and_run(source_name):
        cluster_file = tmp_path / "unavailable.cluster"
        cluster_file.write_text(f"unavailable@127.0.0.1:{find_free_ports(1)}\n")
        flags = [client_environment[name] for name in ("CGO_CFLAGS", "CGO_LDFLAGS")]
        run_in_project("c", "clang-19", source_name, *flags, "-lfdb_c", "-pthread")
        return run_in_project("c", "env", f"FDB_CLUSTER_FILE={cluster_file}", "./a.out")

    return build_and_run


@pytest.mark.skipif(platform.machine() != "x86_64", reason="uses the x86 trap flag")
def test_second_callback_may_destroy_its_future(run_without_cluster):
    assert "all checks passed" in run_without_cluster("two_callbacks.c")


def test_cancellation_ends_a_concurrent_read(run_without_cluster):
    assert run_without_cluster("cancel_race.c") == "1025\n"


def test_callback_may_end_its_thread_after_the_stop(run_without_cluster):
    assert "all checks passed" in run_without_cluster("callback_ends_its_thread.c")


def test_futures_fail_after_stop_and_fork(run_in_project, client_environment):
    flags = [client_environment[name] for name in ("CGO_CFLAGS", "CGO_LDFLAGS")]
    run_in_project("c", "clang-19", "calls_after_close.c", *flags, "-lfdb_c", "-pthread")
    assert "all checks passed" in run_in_project("c", "./a.out")


def test_library_detaches_no_running_thread(run_in_project, client_environment, tmp_path):
    cluster_file = tmp_path / "named.cluster"
    numeric_content = Path(client_environment["FDB_CLUSTER_FILE"]).read_text()
    cluster_file.write_text(numeric_content.replace("127.0.0.1", "localhost"))
    flags = [client_environment[name] for name in ("CGO_CFLAGS", "CGO_LDFLAGS")]
    run_in_project("c", "clang-19", "calls_after_close.c", "abort_on_detach.c", *flags, "-lfdb_c")
    output = run_in_project("c", "env", f"FDB_CLUSTER_FILE={cluster_file}", "./a.out")
    assert "all checks passed" in output


@pytest.fixture
def run_python_with_library(run_in_project, client_environment):
    """Returns a function that runs a Python program in which `library` is a compiled C file."""

    def build_and_run(source_name, program):
        flags = [client_environment[name] for name in ("CGO_CFLAGS", "CGO_LDFLAGS")]
        run_in_project("c", "clang-19", "-shared", "-fPIC", source_name, *flags, "-lfdb_c")
        program = f"import ctypes\nlibrary = ctypes.CDLL('./a.out')\n{program}"
        return run_in_project("c", sys.executable, "-c", program)

    return build_and_run


def test_interpreter_does_not_delay_the_stop_of_a_native_client(run_python_with_library):
    assert "all checks passed" in run_python_with_library("calls_after_close.c", "library.main()")


WAIT_AFTER_FINALIZATION = """
watch.on_ready(lambda _, exit_process=os._exit: exit_process(1))
library.wait_for_callback_at_exit(ctypes.c_void_p(watch.fpointer))
"""

INITIALIZE_AFTER_FINALIZATION = """
ctypes.CDLL(None)["__cxa_atexit"](ctypes.pythonapi.Py_Initialize, None, None)
"""


@pytest.mark.parametrize(
    "epilogue", ["", INITIALIZE_AFTER_FINALIZATION], ids=["finalized", "reinitialized"]
)
def test_only_native_callbacks_run_after_python_finalization(run_python_with_library, epilogue):
    run_python_with_library("wait_at_exit.c", PROLOGUE + WAIT_AFTER_FINALIZATION + epilogue)


def test_go_binding_of_api_version_800(run_in_project, tenant):
    tenant[b"input"] = b"value"
    run_in_project("go_800", "go", "test", "-count=1", "./...")
    assert tenant[b"output"] == b"value"


def test_go_binding(run_in_project):
    assert "--- PASS" in run_in_project("go", "go", "test", "-count=1", "-v", "./...")


def test_java_binding(run_in_project):
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.6.1:copy-dependencies"
    run_in_project("java", "mvn", "--batch-mode", "--quiet", goal, "-DoutputDirectory=jars")
    output = run_in_project("java", "java", "-ea", "-cp", "jars/*", "BindingTest.java")
    assert "all checks passed" in output


def test_node_binding(run_in_project):
    run_in_project("node", "npm", "install", "--no-audit", "--no-fund")
    output = run_in_project("node", "node", "--test", "--test-reporter=tap", "binding.test.js")
    assert "# fail 0" in output
    assert run_in_project("node", "node", "exit_with_watches.js") == "exiting\n"
    assert run_in_project("node", "node", "exit_with_reads.js") == "exiting\n"
