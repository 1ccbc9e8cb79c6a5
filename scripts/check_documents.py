#!/usr/bin/env python3
"""Checks that the manual's relative links resolve, and that the tests that it cites exist."""

import fnmatch
import re
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
PAGES_THAT_CITE_TESTS = ("docs/guarantees.md", "README.md")


def read_prose(page: Path) -> str:
    """Returns the text of `page` without its code blocks."""
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def find_broken_links() -> Iterator[str]:
    patterns = ("*.md", "docs/**/*.md", "tests/*/README.md", "journal/README.md")
    for page in sorted(page for pattern in patterns for page in REPOSITORY.glob(pattern)):
        for link in re.findall(r"\]\((?!\w+://)([^)\s]+)\)", read_prose(page)):
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                yield f"{page.relative_to(REPOSITORY)}: link target {link} does not exist"


def list_test_names() -> list[str]:
    """Returns `Suite.Name` for each unit test, and the function name for each Python test."""
    names = []
    for path in REPOSITORY.glob("tests/**/*.cpp"):
        cases = re.findall(r"TEST(?:_F|_P)?\(\s*(\w+),\s*(\w+)\)", path.read_text())
        names += [f"{suite}.{name}" for suite, name in cases]
    for path in REPOSITORY.glob("tests/*/test_*.py"):
        names += re.findall(r"def (test_\w+)", path.read_text())
    return names


def find_missing_tests() -> Iterator[str]:
    test_names = list_test_names()
    for page in PAGES_THAT_CITE_TESTS:
        text = read_prose(REPOSITORY / page)
        for pattern in re.findall(r"`(test_[\w*]+|[A-Z*][\w*]*\.[A-Z*][\w*]*)`", text):
            if not fnmatch.filter(test_names, pattern):
                yield f"{page}: no test matches {pattern}"


def find_missing_scripts() -> Iterator[str]:
    known_issues = read_prose(REPOSITORY / "README.md").partition("## Known issues")[2]
    for test_cell in re.findall(r"\|([^|\n]*)\|$", known_issues, re.MULTILINE):
        for name in re.findall(r"`(?!test_)([a-z_]+)`", test_cell):
            if not (REPOSITORY / "tests/known_issues/scripts" / f"{name}.py").exists():
                yield f"README.md: the script {name} does not exist"


if __name__ == "__main__":
    errors = [*find_broken_links(), *find_missing_tests(), *find_missing_scripts()]
    sys.exit("\n".join(errors) or None)
