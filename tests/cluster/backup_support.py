"""What the tests of backups, restores and copies of tenants share."""

import json
import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness import get_error_output

KEY_COUNT = 300


class ModeledTenant:
    """Commits random transactions through the shell, and knows the rows of every version."""

    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.random = random.Random(name)
        self.commits = {}
        cluster.run("tenant", "create", name)

    def draw_command(self):
        index = self.random.randrange(KEY_COUNT)
        key = f"key{index:04}"
        commands = [
            ("add", f"{key}/counter", self.random.randrange(1000)),
            ("set", key, self.random.randbytes(200).hex()),
            ("clear", key),
            ("clearrange", key, f"key{index + 5:04}"),
        ]
        return self.random.choices(commands, weights=[60, 30, 9, 1])[0]

    def commit_transactions(self, count):
        transactions = [[self.draw_command() for _ in range(5)] for _ in range(count)]
        script = "".join(
            " ".join(map(str, command)) + "\n"
            for commands in transactions
            for command in [("begin",), *commands, ("commit",)]
        )
        result = self.cluster.run("shell", "--tenant", self.name, input=script, check=False)
        # The shell stops at the first failed commit, which a recovery may have aborted.
        assert "unknown" not in result.stderr and "timed_out" not in result.stderr, result.stderr
        versions = map(int, re.findall(r"committed at version (\d+)", result.stdout))
        self.commits.update(zip(versions, transactions, strict=False))

    def commit_until(self, stop_event):
        while not stop_event.is_set():
            self.commit_transactions(50)

    def compute_rows(self, version):
        rows = {}
        for commit_version, commands in self.commits.items():
            for operation, key, *operands in commands if commit_version <= version else []:
                if operation == "add":
                    total = int.from_bytes(rows.get(key, b""), "little") + operands[0]
                    rows[key] = total.to_bytes(8, "little")
                elif operation == "set":
                    rows[key] = operands[0].encode()
                elif operation == "clear":
                    rows.pop(key, None)
                else:
                    rows = {name: rows[name] for name in rows if not key <= name < operands[0]}
        return rows


def read_rows(cluster, tenant):
    output = cluster.run("shell", "--tenant", tenant, input="getrange a z 100000").stdout
    rows = {}
    for line in output.splitlines():
        key, value = line.split(" ", 1)
        unquoted = value[1:-1] if value.startswith('"') else value
        rows[key] = unquoted.encode().decode("unicode_escape").encode("latin-1")
    return rows


def get_backup_status(cluster):
    return json.loads(cluster.run("backup", "status", "--json").stdout)


def list_tenants(cluster):
    return cluster.run("tenant", "list").stdout.split()


def get_refusal(cluster, *arguments):
    return get_error_output(*arguments, env=cluster.get_environment())


@contextmanager
def run_writers(*tenants):
    """Commits to the modeled tenants until the block ends."""
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(tenant.commit_until, stop_event) for tenant in tenants]
        try:
            yield
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()


def parse_version(result):
    """Returns the version that a restore, a clone, an export or an import has printed."""
    return int(re.search(r"at version (\d+)", result.stdout)[1])


def get_commit_version(cluster, tenant):
    return parse_version(cluster.run("shell", "--tenant", tenant, input="begin\nset zz v\ncommit"))


def write_large_rows(cluster, tenant, row_count):
    """Writes rows of 50 KB that sort after those of a ModeledTenant and of read_rows()."""
    generator = random.Random(tenant)
    lines = [f"set z{index:05} {generator.randbytes(25_000).hex()}" for index in range(row_count)]
    cluster.run("shell", "--tenant", tenant, input="\n".join(lines))


def read_large_rows(cluster, tenant, row_count):
    lines = [f"get z{index:05}" for index in range(row_count)]
    return cluster.run("shell", "--tenant", tenant, input="\n".join(lines)).stdout
