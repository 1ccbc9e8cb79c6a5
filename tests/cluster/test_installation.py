"""The installed files and the Debian package work outside the source tree."""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, REPOSITORY, find_free_ports, wait_until

CONSUMER = Path(__file__).with_name("consumer")


def run(*arguments, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, **options)
    assert result.returncode == 0, f"{result.args}:\n{result.stdout}{result.stderr}"
    return result.stdout


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prefix")
    run("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory)
    yield directory
    shutil.rmtree(directory)


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    (package,) = directory.glob("cirruskv_*.deb")
    dependencies = run("dpkg-deb", "--field", package, "Depends")
    assert "libssl3" in dependencies and "ca-certificates" in dependencies
    run("dpkg-deb", "--extract", package, directory / "root")
    yield directory / "root"
    shutil.rmtree(directory)


def check_consumers(directory, cluster):
    assert "cirruskv" in run(directory / "c_api_consumer").lower()
    run(directory / "native_consumer", cluster.cluster_file, timeout=60)


def test_cmake_package(prefix, small_cluster, tmp_path):
    compilers = ("-DCMAKE_C_COMPILER=clang-19", "-DCMAKE_CXX_COMPILER=clang++-19")
    run(
        "cmake",
        "-GNinja",
        "-S",
        CONSUMER,
        "-B",
        tmp_path,
        f"-DCMAKE_PREFIX_PATH={prefix}",
        *compilers,
    )
    run("cmake", "--build", tmp_path)
    check_consumers(tmp_path, small_cluster)


def test_pkg_config_files(prefix, small_cluster, tmp_path):
    environment = os.environ | {"PKG_CONFIG_PATH": str(prefix / "lib" / "pkgconfig")}
    for compiler, source, package in (
        ("clang-19", CONSUMER / "c_api_consumer.c", "cirruskv-fdb-c"),
        ("clang++-19", CONSUMER / "native_consumer.cpp", "cirruskv"),
    ):
        flags = shlex.split(run("pkgconf", "--cflags", "--libs", package, env=environment))
        run(compiler, source, "-o", tmp_path / source.stem, *flags)
    check_consumers(tmp_path, small_cluster)


@pytest.mark.parametrize("suffix", [".deb", ".tar.gz"])
def test_client_package(small_cluster, tmp_path, suffix):
    run("cpack", "--config", BUILD_DIRECTORY / "CPackClientConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob(f"cirruskv-client*{suffix}")
    prefix = tmp_path / "usr"
    prefix.mkdir()
    if suffix == ".deb":
        assert run("dpkg-deb", "--field", package, "Depends") == "libc6 (>= 2.17)\n"
        run("dpkg-deb", "--extract", package, tmp_path)
    else:
        run("tar", "--extract", "--file", package, "--directory", prefix, "--strip-components", 1)
    assert sorted(os.listdir(prefix)) == ["include", "lib", "share"]
    assert os.listdir(prefix / "lib/cirruskv") == ["libfdb_c.so"]

    environment = small_cluster.get_environment() | {"PKG_CONFIG_PATH": prefix / "lib/pkgconfig"}
    flags = shlex.split(run("pkgconf", "--cflags", "--libs", "cirruskv-fdb-c", env=environment))
    run("clang-19", CONSUMER / "c_api_consumer.c", "-o", tmp_path / "consumer", *flags)
    assert "cirruskv" in run(tmp_path / "consumer").lower()
    program = "import fdb; fdb.api_version(730); fdb.open()[b'key'] = b'packaged'"
    run(
        sys.executable,
        "-c",
        program,
        env=environment | {"LD_LIBRARY_PATH": prefix / "lib/cirruskv"},
    )
    assert "packaged" in small_cluster.run("shell", "-e", "get key").stdout


def test_package_has_the_changelog_that_the_upgrade_steps_cite(package_root):
    documents = package_root / "usr/share/doc/cirruskv"
    assert "(../CHANGELOG.md)" in (documents / "docs/operations.md").read_text()
    assert "Upgrade step" in (documents / "CHANGELOG.md").read_text()


def test_package_runs_the_main_job(package_root, tmp_path):
    cirruskv = package_root / "usr/bin/cirruskv"
    location = ("--directory", tmp_path / "cluster")
    run(cirruskv, "local", "start", *location, "--base-port", find_free_ports(32), cwd=tmp_path)
    try:
        output = run(
            *(cirruskv, "bench", "--cluster-file", tmp_path / "cluster" / "cirruskv.cluster"),
            *("--library", package_root / "usr/lib/cirruskv/libfdb_c.so"),
            *("--keys", 100_000, "--duration", 2, "--json"),
        )
    finally:
        run(cirruskv, "local", "stop", *location)
        shutil.rmtree(tmp_path / "cluster")
    report = json.loads(output)
    assert report["commits"] > 0 and report["audited"] and report["violations"] == 0


def test_service_command_starts_a_secure_node(package_root, tmp_path):
    """Expands the unit's command as systemd would, below `package_root` and on free ports."""
    port = find_free_ports(2)
    cirruskv = package_root / "usr/bin/cirruskv"
    secrets = package_root / "etc/cirruskv"
    run(cirruskv, "init", "--directory", secrets, "--coordinators", f"127.0.0.1:{port}")

    def relocate(path):
        return re.sub(r"(?<=[ =])/(usr|etc|var)/", rf"{package_root}/\1/", path.read_text())

    settings = dict(
        re.findall(r"^(\w+)=(.*)$", relocate(package_root / "etc/default/cirruskv"), re.M)
    )
    unit = relocate(package_root / "lib/systemd/system/cirruskv@.service").replace("\\\n", " ")
    command = re.search(r"^ExecStart=(.*)$", unit, re.M)[1]
    # systemd changes the owner of a new volume only if that is the state directory itself.
    state_directory = re.search(r"^StateDirectory=(.*)$", unit, re.M)[1]
    assert f"--data-directory {package_root}/var/lib/{state_directory} " in command
    command = command.replace("1%i", str(port + 1)).replace("%i", str(port))
    command = re.sub(r"\$\{?(\w+)\}?", lambda variable: settings[variable[1]], command)

    client = ("-C", secrets / "cirruskv.cluster", "--credential", secrets / "administrator.pem")
    with subprocess.Popen(command.split(), env=settings) as server:
        try:
            run(cirruskv, "create", "--replicas", 1, *client)
            wait_until(
                lambda: subprocess.run([cirruskv, "status", *client]).returncode == 0,
                "an available cluster",
            )
        finally:
            server.terminate()
    assert server.returncode == 0


def test_package_installation_waits_for_the_package_lock(tmp_path):
    """The commands in `tmp_path` replace those of the system; the first `apt-get` finds a lock."""
    calls = tmp_path / "calls"
    commands = {
        "apt-get": f'echo "$2" >> {calls}; [ $(wc -l < {calls}) -gt 1 ] && exit 0\n'
        "echo 'E: Could not get lock /var/lib/apt/lists/lock' >&2; exit 100",
        "sleep": "",
        "sudo": 'exec "$@"',
    }
    for name, script in commands.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    (tmp_path / "packages.txt").write_text("cirruskv-absent-package\n")
    subprocess.run(
        [REPOSITORY / "scripts" / "install-packages.sh", tmp_path / "packages.txt"],
        env=os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"},
        check=True,
    )
    assert calls.read_text().split() == ["update", "update", "install"]
