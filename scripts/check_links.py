#!/usr/bin/env python3
"""Checks the relative links and anchors of every tracked Markdown file."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent


def read_prose(path: Path) -> str:
    """Returns the text of `path` without its fenced code blocks."""
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path: Path) -> Iterator[str]:
    prose = re.sub(r"`[^`\n]*`", "", read_prose(path))
    for link in re.findall(r"\]\((?![a-z]+:)([^)\s]+)\)", prose):
        file_name, _, anchor = link.partition("#")
        target = path.parent / file_name if file_name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield link


def main() -> None:
    names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=REPOSITORY, text=True)
    errors = [
        f"{name}: broken link {link}"
        for name in names.splitlines()
        for link in find_broken_links(REPOSITORY / name)
    ]
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
