#!/usr/bin/env python3
"""Proves that the tests and the simulator catch the seeded bugs of tests/mutations/*.toml.

Each mutation replaces one snippet of the source. It must make its named unit test fail or, if it
names none, one of the simulator's seeds. Only the objects that contain the snippet are compiled, in
a temporary directory, and linked with the release build, which must not change during the run.
"""

import argparse
import fnmatch
import functools
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass, replace
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = REPOSITORY / "build"
SAMPLE_PATH = REPOSITORY / "tests/mutations/sample.txt"
SIMULATOR = "cirruskv-sim"
# CPU time, so that the machine's load changes no verdict.
TEST_CPU_LIMIT_SECONDS = 300
SEED_CPU_LIMIT_SECONDS = 60
# These end a mutant that deadlocks or allocates without a bound.
TEST_TIMEOUT_SECONDS = 1800
TEST_ADDRESS_SPACE_BYTES = 16 << 30
MAX_DETAIL_LENGTH = 120
TEST_DEFINITION = re.compile(r"^TEST(_F|_P)?\(\s*(\w+),\s*(\w+)\)", re.MULTILINE)
TEST_START = re.compile(r"^\[ RUN +\] (\S+)", re.MULTILINE)


@dataclass(frozen=True)
class Mutation:
    name: str
    description: str
    file: str
    original: str
    replacement: str
    test: str | None = None


@dataclass(frozen=True)
class Verdict:
    is_caught: bool
    detail: str


def load_mutations(patterns: list[str]) -> list[Mutation]:
    mutations = [
        Mutation(**table)
        for path in sorted((REPOSITORY / "tests/mutations").glob("*.toml"))
        for table in tomllib.loads(path.read_text())["mutation"]
    ]
    return [
        mutation
        for mutation in mutations
        if any(fnmatch.fnmatch(mutation.name, pattern) for pattern in patterns)
    ]


def find_snippet_error(mutation: Mutation) -> str | None:
    path = REPOSITORY / mutation.file
    match_count = path.read_text().count(mutation.original) if path.is_file() else 0
    if match_count == 1:
        return None
    return f"{mutation.name}: `original` occurs {match_count} times in {mutation.file}; expected 1"


def find_filter_error(mutation: Mutation) -> str | None:
    """Matches `mutation.test` against the source, without instantiation and parameter names."""
    if mutation.test is None:
        return None
    program, test_filter = mutation.test.split()
    directory = Path("tests/unit") / program.removeprefix("test_")
    is_parameterized = "/" in test_filter
    pattern = test_filter.split("/")[1] if is_parameterized else test_filter
    for path in (REPOSITORY / directory).rglob("*.cpp"):
        for kind, suite, name in TEST_DEFINITION.findall(path.read_text()):
            if (kind == "_P") == is_parameterized and fnmatch.fnmatch(f"{suite}.{name}", pattern):
                return None
    return f"{mutation.name}: the filter {test_filter} matches no test in {directory}"


def run_tool(*command: str | Path) -> str:
    result = subprocess.run(command, cwd=BUILD_DIRECTORY, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{command[0]} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


@functools.cache
def resolve_build_path(path: str) -> Path:
    return (BUILD_DIRECTORY / path).resolve()


def replace_argument(command: list[str], option: str, value: Path) -> list[str]:
    index = command.index(option) + 1
    return [*command[:index], str(value), *command[index + 1 :]]


class ReleaseBuild:
    """The commands and dependencies of `programs`, which the constructor brings up to date."""

    def __init__(self, programs: set[str], job_count: int) -> None:
        run_tool("ninja", f"-j{job_count}", *programs)
        self.link_commands: dict[str, list[str]] = {}
        self.program_objects: dict[str, set[str]] = {}
        for program in programs:
            commands = run_tool("ninja", "-t", "commands", f"bin/{program}")
            self.link_commands[program] = shlex.split(commands.splitlines()[-1].split("&&")[1])
            self.program_objects[program] = set(re.findall(r" -o (\S+\.o) ", commands))

        self.compile_commands: dict[str, list[str]] = {}
        for entry in json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text()):
            command = shlex.split(entry["command"])
            self.compile_commands[command[command.index("-o") + 1]] = command

        self.dependent_objects: defaultdict[Path, set[str]] = defaultdict(set)
        for record in run_tool("ninja", "-t", "deps").split("\n\n"):
            for path in re.findall(r"^ +(.*/src/.+)$", record, re.MULTILINE):
                self.dependent_objects[resolve_build_path(path)].add(record.partition(":")[0])

    def find_objects(self, mutation: Mutation, program: str) -> list[str]:
        path = REPOSITORY / mutation.file
        return sorted(self.dependent_objects[path] & self.program_objects[program])

    def build_mutant(self, mutation: Mutation, program: str, directory: Path) -> Path:
        original_path, mutated_path = REPOSITORY / mutation.file, directory / mutation.file
        mutated_path.parent.mkdir(parents=True)
        text = original_path.read_text()
        mutated_path.write_text(text.replace(mutation.original, mutation.replacement))

        mutant_path = directory / program
        linker, *link_arguments = replace_argument(self.link_commands[program], "-o", mutant_path)
        object_names = self.find_objects(mutation, program)
        if not object_names:
            raise RuntimeError(f"{program} does not depend on {mutation.file}")
        object_paths = [directory / f"{index}.o" for index in range(len(object_names))]
        for object_name, object_path in zip(object_names, object_paths, strict=True):
            command = replace_argument(self.compile_commands[object_name], "-o", object_path)
            if resolve_build_path(command[command.index("-c") + 1]) == original_path:
                command = replace_argument(command, "-c", mutated_path)
            # -w: a mutation may leave a variable unused.
            run_tool(command[0], f"-I{directory}/src", *command[1:], "-w", "-g0")
        # The linker takes no member of an archive whose symbols an earlier object has defined.
        inputs = [argument for argument in link_arguments if argument not in object_names]
        run_tool(linker, *object_paths, *inputs, "-Wl,--strip-all,--threads=1")
        return mutant_path


def find_failing_test(program: Path, test_filter: str) -> str | None:
    """Returns the first test that fails, crashes or exceeds a limit."""
    limits = ["timeout", "--foreground", str(TEST_TIMEOUT_SECONDS), "prlimit", "--core=0"]
    limits += [f"--cpu={TEST_CPU_LIMIT_SECONDS}", f"--as={TEST_ADDRESS_SPACE_BYTES}"]
    command = [*limits, str(program), f"--gtest_filter={test_filter}", "--gtest_fail_fast"]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    if result.returncode in (-signal.SIGINT, -signal.SIGTERM):
        raise RuntimeError(f"{program.name} was interrupted by signal {-result.returncode}")
    # After a failure, --gtest_fail_fast starts the remaining tests only to skip them.
    test_names: list[str] = TEST_START.findall(result.stdout.partition("[  FAILED  ]")[0])
    if not test_names:
        raise RuntimeError(f"the filter {test_filter} runs no test of {program.name}")
    return None if result.returncode == 0 else test_names[-1]


def find_failing_seed(
    program: Path, first: int, last: int, job_count: int
) -> tuple[int, str] | None:
    """Returns the lowest failing seed from `first` to `last`, and its first violation."""
    options = f"--seeds {first}..{last} --jobs {job_count} --max-failures 1"
    command = [str(program), *options.split(), f"--cpu-limit={SEED_CPU_LIMIT_SECONDS}"]
    output = subprocess.run(command, capture_output=True, text=True, errors="replace").stdout
    failed_seeds = json.loads(output.splitlines()[-1])["failed_seeds"]
    if not failed_seeds:
        return None
    violation = output.partition(f"seed {failed_seeds[0]} failed: ")[2].partition("\n")[0]
    return failed_seeds[0], violation


def judge_by_test(mutant: Path, unmutated_program: Path, test_filter: str) -> Verdict:
    test_name = find_failing_test(mutant, test_filter)
    if test_name is None:
        return Verdict(False, f"{test_filter} passes")
    if find_failing_test(unmutated_program, test_name) is not None:
        return Verdict(False, f"{test_name} fails without the mutation")
    return Verdict(True, test_name)


def judge_by_seeds(mutant: Path, unmutated_program: Path, arguments: argparse.Namespace) -> Verdict:
    first_seed = 1
    while first_seed <= arguments.seeds:
        failure = find_failing_seed(mutant, first_seed, arguments.seeds, arguments.seed_jobs)
        if failure is None:
            break
        seed, violation = failure
        if find_failing_seed(unmutated_program, seed, seed, 1) is None:
            return Verdict(True, f"seed {seed}: {violation[:MAX_DETAIL_LENGTH]}")
        first_seed = seed + 1
    return Verdict(False, f"no failure in {arguments.seeds} seeds")


def get_program(mutation: Mutation) -> str:
    return SIMULATOR if mutation.test is None else mutation.test.split()[0]


def judge_mutation(
    build: ReleaseBuild, mutation: Mutation, arguments: argparse.Namespace
) -> Verdict:
    program = get_program(mutation)
    unmutated_program = BUILD_DIRECTORY / "bin" / program
    try:
        with tempfile.TemporaryDirectory(prefix="mutation-", dir=BUILD_DIRECTORY) as directory:
            mutant = build.build_mutant(mutation, program, Path(directory))
            if mutation.test is None:
                return judge_by_seeds(mutant, unmutated_program, arguments)
            return judge_by_test(mutant, unmutated_program, mutation.test.split()[1])
    except RuntimeError as error:
        return Verdict(False, f"error: {error}")


def count_missed(mutations: list[Mutation], arguments: argparse.Namespace) -> int:
    """Prints each verdict as soon as it is known, and appends it to `arguments.results`."""
    build = ReleaseBuild(set(map(get_program, mutations)), arguments.jobs)

    def estimate_cost(mutation: Mutation) -> tuple[bool, int]:
        return mutation.test is None, len(build.find_objects(mutation, get_program(mutation)))

    missed_count = 0
    executor = ThreadPoolExecutor(arguments.jobs)
    try:
        names = {
            executor.submit(judge_mutation, build, mutation, arguments): mutation.name
            for mutation in sorted(mutations, key=estimate_cost)
        }
        for future in as_completed(names):
            verdict = future.result()
            missed_count += not verdict.is_caught
            line = (
                f"{'caught' if verdict.is_caught else 'MISSED'} {names[future]}: {verdict.detail}"
            )
            print(line, flush=True)
            if arguments.results:
                with arguments.results.open("a") as results_file:
                    print(line, file=results_file)
    finally:
        executor.shutdown(cancel_futures=True)
    return missed_count


def read_caught_names(results_path: Path | None) -> set[str]:
    if results_path is None or not results_path.exists():
        return set()
    return set(re.findall(r"^caught (\S+):", results_path.read_text(), re.MULTILINE))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="mutation names, with wildcards")
    parser.add_argument("--check", action="store_true", help="only match snippets and test filters")
    parser.add_argument("--sample", action="store_true", help=f"only those of {SAMPLE_PATH.name}")
    parser.add_argument("--by-seeds", action="store_true", help="ignore the named tests")
    parser.add_argument("--seeds", type=int, default=2000, help="the most seeds for each mutation")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="mutations at once")
    parser.add_argument("--seed-jobs", type=int, default=1, help="seeds at once for each mutation")
    parser.add_argument(
        "--results",
        type=Path,
        help="append the verdicts here, and skip the mutations it has caught",
    )
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    sample_names = SAMPLE_PATH.read_text().split()
    mutations = load_mutations(sample_names if arguments.sample else arguments.patterns)
    errors = [error for mutation in mutations if (error := find_snippet_error(mutation))]
    errors += [error for mutation in mutations if (error := find_filter_error(mutation))]
    unknown_names = set(sample_names) - {mutation.name for mutation in load_mutations(["*"])}
    errors += [f"{SAMPLE_PATH.name}: no mutation has the name {name}" for name in unknown_names]
    if not mutations:
        errors.append(f"no mutation has a name that matches {arguments.patterns}")
    if errors:
        print("\n".join(errors), file=sys.stderr)
        return 1
    if arguments.check:
        print(f"{len(mutations)} mutations match the source")
        return 0

    caught_names = read_caught_names(arguments.results)
    remaining_mutations = [
        replace(mutation, test=None) if arguments.by_seeds else mutation
        for mutation in mutations
        if mutation.name not in caught_names
    ]
    missed_count = count_missed(remaining_mutations, arguments) if remaining_mutations else 0
    print(f"{len(mutations) - missed_count} of {len(mutations)} mutations caught")
    return 0 if missed_count == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
