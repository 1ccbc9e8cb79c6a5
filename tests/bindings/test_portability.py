"""libfdb_c.so needs only glibc 2.17, and shares no other symbol with its application."""

import re
import subprocess

from harness import BUILD_DIRECTORY

GLIBC_LIBRARY_PATTERN = r"lib(c|m|dl|pthread)\.so\.\d|ld-linux.*"


def inspect_library(*command):
    return subprocess.check_output([*command, BUILD_DIRECTORY / "lib" / "libfdb_c.so"], text=True)


def test_library_needs_only_glibc():
    names = re.findall(r"\(NEEDED\).*\[(.*)\]", inspect_library("readelf", "--dynamic"))
    assert {"libc.so.6", "libdl.so.2", "libpthread.so.0"} <= set(names)
    assert [name for name in names if not re.fullmatch(GLIBC_LIBRARY_PATTERN, name)] == []


def test_newest_symbol_version_is_2_17():
    versions = re.findall(r"Name: (\S+)", inspect_library("readelf", "--version-info"))
    releases = [tuple(map(int, name.removeprefix("GLIBC_").split("."))) for name in versions]
    assert max(releases) == (2, 17)


def test_library_exports_only_the_c_abi():
    names = inspect_library("nm", "--dynamic", "--defined-only", "--just-symbols").split()
    assert "fdb_run_network" in names
    assert [name for name in names if not name.startswith("fdb_")] == []
