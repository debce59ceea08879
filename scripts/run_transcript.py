#!/usr/bin/env python3
"""Runs a page of the manual in the current directory, and checks the output that it shows.

A `rust` block is appended to the file that the comment on its first line names; the first such
block replaces the file. In a `console` block, a line that starts with `$ ` is a command, and the
lines after it are its standard output, in which `...` matches any text. All commands run in one
shell. The default port is replaced by a free one.
"""

import argparse
import contextlib
import os
import random
import re
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

DEFAULT_PORT = "7400"
PEER_PORT_OFFSET = 1000
MAX_NODE_COUNT = 8
TIMEOUT_SECONDS = 1200


@dataclass
class Step:
    """A shell command, and its expected output if the page shows one."""

    command: str
    expected_output: str = ""


def find_free_port() -> int:
    """Returns a port below the ephemeral range from which a cluster's ports are all free."""
    while True:
        first_port = random.randrange(28_000, 28_990)
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for port in range(first_port, first_port + MAX_NODE_COUNT):
                for offset in (0, PEER_PORT_OFFSET):
                    stack.enter_context(socket.create_server(("127.0.0.1", port + offset)))
            return first_port


def parse_steps(page: str, lock_file: Path | None) -> list[Step]:
    """Converts the code blocks of `page` to commands."""
    steps: list[Step] = []
    written_paths: set[str] = set()
    for language, text in re.findall(r"^```(\w+)\n(.*?)^```$", page, re.MULTILINE | re.DOTALL):
        if language == "rust":
            path = text.splitlines()[0].removeprefix("// ").split(",")[0]
            redirection = ">>" if path in written_paths else ">"
            written_paths.add(path)
            steps.append(Step(f"printf %s {shlex.quote(text)} {redirection} {path}"))
        elif language == "console":
            for entry in re.split(r"^\$ ", text, flags=re.MULTILINE)[1:]:
                # A command continues after a backslash, and to the end of a here-document.
                match = re.match(r"([^\n]*<<'EOF'\n.*?\nEOF|.*?[^\\])\n(.*)", entry, re.DOTALL)
                assert match, f"{entry!r} has no command"
                if lock_file and match[1].startswith("cargo add"):
                    steps.append(Step(f"[ -e Cargo.lock ] || cp {shlex.quote(str(lock_file))} ."))
                steps.append(Step(match[1], match[2]))
    return steps


def run_steps(steps: list[Step], port: int, output_directory: Path) -> int:
    """Runs `steps` until one fails, saves their outputs, and returns the shell's exit status."""
    script = "set -e -o pipefail\n"
    for index, step in enumerate(steps):
        script += f"echo {shlex.quote('$ ' + step.command.splitlines()[0])} >&2\n"
        script += f"{{ {step.command}\n}} > {output_directory}/{index}\n"
    environment = os.environ | {"GYRE_URL": f"127.0.0.1:{port}"}
    command = ["bash", "-c", script]
    with subprocess.Popen(command, env=environment, start_new_session=True) as shell:
        try:
            return shell.wait(TIMEOUT_SECONDS)
        finally:
            # A failed step leaves the cluster running in the shell's process group.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)


def matches_output(expected: str, actual: str) -> bool:
    """Compares two outputs, ignoring differences in whitespace."""
    pattern = ".*".join(re.escape(" ".join(part.split())) for part in expected.split("..."))
    return re.fullmatch(pattern, " ".join(actual.split())) is not None


def main() -> None:
    """Exits with an error at the first command that fails or prints something else."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("page", type=Path)
    parser.add_argument(
        "--lock-file", type=Path, help="the Cargo.lock that a new crate starts from"
    )
    arguments = parser.parse_args()
    port = find_free_port()
    page = arguments.page.read_text().replace(DEFAULT_PORT, str(port))
    steps = parse_steps(page, arguments.lock_file and arguments.lock_file.resolve())
    if not any(step.expected_output for step in steps):
        sys.exit(f"{arguments.page} shows no output to check")
    with tempfile.TemporaryDirectory() as directory:
        if exit_status := run_steps(steps, port, Path(directory)):
            sys.exit(f"{arguments.page}: the last command failed with status {exit_status}")
        for index, step in enumerate(steps):
            output = Path(directory, str(index)).read_text()
            if step.expected_output and not matches_output(step.expected_output, output):
                sys.exit(f"`{step.command}` printed\n{output}\ninstead of\n{step.expected_output}")


if __name__ == "__main__":
    main()
