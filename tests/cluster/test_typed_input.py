"""A command does what was typed, or fails."""

import os
import pty
import select
import subprocess

import pytest
from harness import get_error_output, make_command


def read_rows(cluster):
    return cluster.run("shell", "--execute", "getrange").stdout.splitlines()


def list_tenants(cluster):
    return set(cluster.run("shell", "--execute", "tenants").stdout.split()) - {"default"}


@pytest.fixture
def type_line(small_cluster, tmp_path):
    """Yields a function that enters a line in an interactive shell, and returns the next prompt."""
    controller, terminal = pty.openpty()

    def read_prompt(suffix=b"> "):
        output = b""
        while b"\n" not in output or not output.endswith(suffix):
            assert select.select([controller], [], [], 60)[0], f"no prompt in {output}"
            output += os.read(controller, 4096)
        return output.rpartition(b"\n")[2]

    def enter_line(line, expected_suffix=b"> "):
        os.write(controller, line + b"\n")
        return read_prompt(expected_suffix)

    variables = {"HOME": str(tmp_path), "TERM": "vt100", "LC_ALL": "C"}
    with subprocess.Popen(
        make_command("shell"),
        stdin=terminal,
        stdout=terminal,
        stderr=terminal,
        env=small_cluster.get_environment() | variables,
    ) as shell:
        try:
            read_prompt()
            yield enter_line
        finally:
            shell.kill()
            os.close(controller)
            os.close(terminal)


def test_terminal_keeps_bytes_above_ascii(small_cluster, type_line):
    type_line("set Jos 1; set José 2; clear José; set city Zürich".encode())
    type_line("set latin Zürich".encode("latin-1"))
    assert read_rows(small_cluster) == ["Jos 1", r"city Z\xc3\xbcrich", r"latin Z\xfcrich"]


def test_terminal_keeps_a_tab_within_quotes(small_cluster, type_line):
    type_line(b'set key "a\tb"')
    assert read_rows(small_cluster) == [r"key a\x09b"]


def test_pasted_tab_separates_words(small_cluster, type_line):
    type_line(b"set user:10 old")
    type_line(b"set\tuser:1\tpasted")
    assert read_rows(small_cluster) == ["user:1 pasted", "user:10 old"]


def test_terminal_keeps_a_long_line_that_arrives_during_a_statement(small_cluster, type_line):
    # The unread output of the first statement blocks the shell while the second line arrives.
    small_cluster.run("shell", "--execute", f"set large {'x' * 100_000}")
    value = "v" * 5000
    type_line(b"get large", expected_suffix=b"x")
    type_line(f"set pasted {value}".encode(), expected_suffix=b"v\r\ndefault> ")
    assert f"pasted {value}" in read_rows(small_cluster)


def test_skipped_begin_fails_its_transaction(small_cluster, type_line):
    type_line(b"set source 1")
    for line in (b"begin; set a 'b c'", b'begin; set a "b', b"use absent; begin", b"begin now"):
        assert type_line(line) == b"default (failed)> "
        type_line(b"clear source")
        assert type_line(b"commit") == b"default> "
    assert read_rows(small_cluster) == ["source 1"]
    assert type_line(b"set begin 'b c'") == b"default> "


def test_tenant_names_are_taken_literally(small_cluster):
    names = {"shop", "[shop]", "[x,y]", "[]", "{}", "++", "%%", "a=", "list"}
    small_cluster.run("tenant", "create", *names)
    assert list_tenants(small_cluster) == names
    for name in sorted(names):
        small_cluster.run("tenant", "quota", name, "--storage", "1 GB")
        small_cluster.run("tenant", "delete", name)
        names.remove(name)
        assert list_tenants(small_cluster) == names


@pytest.mark.parametrize(
    "arguments",
    [
        ["shell", "--tenant", "", "--execute", "clearrange a z"],
        ["shell", "--tenant=", "--execute", "clearrange a z"],
        ["drain", "--zone=", "--undo"],
        ["drain", ""],
        ["maintenance", "--zone", ""],
        ["local", "stop", "--directory", ""],
    ],
)
def test_empty_value_is_refused(arguments):
    assert "the value is empty" in get_error_output(*arguments)


def test_empty_tenant_variable_is_refused(monkeypatch):
    monkeypatch.setenv("CIRRUSKV_TENANT", "")
    assert "CIRRUSKV_TENANT is empty" in get_error_output("shell", "-e", "clearrange a z")


@pytest.mark.parametrize(
    "command",
    [
        "tenant quota shop --storage 0x10",
        "tenant quota shop --storage 0x1B",
        "shell --timeout 0x10",
    ],
)
def test_hexadecimal_number_is_refused(command):
    *_, option, value = arguments = command.split()
    assert get_error_output(*arguments).startswith(f"{option}: '{value}' is not")


def test_failed_output_fails_the_command(small_cluster):
    small_cluster.run("shell", "--execute", f"set a 1; set b {'x' * 50_000}")
    for arguments in (
        ["shell", "--execute", "get a; clear a"],
        ["shell", "--execute", "get b; clear b"],
        ["tenant", "list"],
        ["status", "--json"],
        ["--version"],
    ):
        with open("/dev/full", "w") as full_device:
            result = subprocess.run(
                make_command(*arguments),
                env=small_cluster.get_environment(),
                stdout=full_device,
                stderr=subprocess.PIPE,
                text=True,
                timeout=180,
            )
        assert result.returncode == 1, arguments
        assert "cannot write the standard output" in result.stderr
    assert len(read_rows(small_cluster)) == 2


def test_failed_input_fails_the_shell(small_cluster, tmp_path):
    directory = os.open(tmp_path, os.O_RDONLY)
    output = get_error_output("shell", stdin=directory, env=small_cluster.get_environment())
    os.close(directory)
    assert "cannot read the standard input" in output
