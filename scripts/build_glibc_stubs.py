"""Builds link-time stand-ins for glibc's libraries, with only the symbols of an older release.

The linker binds each symbol to the version that it finds, so a library that is linked against the
stubs loads with that release and every later one. The symbols come from the installed glibc, which
keeps all its old symbol versions. No stub is loaded at run time.
"""

import argparse
import re
import subprocess
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

Release = tuple[int, ...]

# A line of `readelf --dyn-syms --wide` for a defined symbol. "@@" marks its default version.
SYMBOL_PATTERN = re.compile(r" (I?FUNC|OBJECT) +\w+ +\w+ +\d+ (\w+)(@@?)GLIBC_([\d.]+)$", re.M)

# glibc 2.32 to 2.34 moved these into libc.so.6, and gave them new versions with the same ABI.
LIBRARIES_BY_MOVED_PREFIX = {
    "pthread_": "libpthread.so.0",
    "__pthread_": "libpthread.so.0",
    "dl": "libdl.so.2",
}


class Symbol(NamedTuple):
    release: Release
    name: str
    is_data: bool
    is_default: bool


def parse_release(text: str) -> Release:
    return tuple(map(int, text.split(".")))


def run_command(*arguments: str | Path) -> str:
    return subprocess.check_output(arguments, text=True).strip()


def read_symbols(library_path: str) -> list[Symbol]:
    table = run_command("readelf", "--dyn-syms", "--wide", library_path)
    return [
        Symbol(parse_release(release), name, kind == "OBJECT", separator == "@@")
        for kind, name, separator, release in SYMBOL_PATTERN.findall(table)
    ]


def find_old_library(library_name: str, symbol: Symbol) -> str | None:
    """Returns the library that exported `symbol`, or None if today's headers may not match it."""
    # The newer versions of libm's functions only omit the error handling of System V.
    if symbol.is_default or library_name == "libm.so.6":
        return library_name
    for prefix, old_library_name in LIBRARIES_BY_MOVED_PREFIX.items():
        if symbol.name.startswith(prefix):
            return old_library_name
    return None


def select_symbols(compiler: str, max_release: Release) -> dict[str, list[Symbol]]:
    """Returns the symbols of `max_release` by library name."""
    libc_path = run_command(compiler, "-print-file-name=libc.so.6")
    (loader_name,) = re.findall(r"\(NEEDED\).*\[(.*)\]", run_command("readelf", "-d", libc_path))
    symbols_by_library = defaultdict(list)
    for library_name in ("libc.so.6", "libm.so.6", loader_name):
        symbols = sorted(read_symbols(run_command(compiler, f"-print-file-name={library_name}")))
        newest_by_name = {entry.name: entry for entry in symbols if entry.release <= max_release}
        for symbol in newest_by_name.values():
            if old_library_name := find_old_library(library_name, symbol):
                symbols_by_library[old_library_name].append(symbol)
    return symbols_by_library


def build_stub(compiler: str, directory: Path, library_name: str, symbols: list[Symbol]) -> None:
    """Writes libc.stub for the `library_name` libc.so.6, and ld.stub for the dynamic loader."""
    stem = directory / re.split(r"[.-]", library_name)[0]
    definitions = ""
    names_by_version: dict[str, str] = defaultdict(str)
    for release, name, is_data, _ in symbols:
        definitions += f".globl {name}\n.type {name}, %{'object' if is_data else 'function'}\n"
        definitions += f"{name}:\n"
        names_by_version["GLIBC_" + ".".join(map(str, release))] += f"{name};\n"
    stem.with_suffix(".s").write_text(definitions + '.section .note.GNU-stack, ""\n')
    stem.with_suffix(".map").write_text(
        "".join(f"{version} {{\n{names}}};\n" for version, names in names_by_version.items())
    )
    linker_options = f"-Wl,-soname,{library_name},--version-script={stem}.map"
    run_command(compiler, "-shared", "-nostdlib", f"{stem}.s", linker_options, "-o", f"{stem}.stub")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--compiler", required=True)
    parser.add_argument("--release", required=True, type=parse_release, help="such as 2.17")
    parser.add_argument("--output-directory", required=True, type=Path)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for library_name, symbols in select_symbols(arguments.compiler, arguments.release).items():
        build_stub(arguments.compiler, arguments.output_directory, library_name, symbols)


if __name__ == "__main__":
    main()
