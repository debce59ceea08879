"""Runs the reproduction of each known issue as a test that is expected to fail.

`GYRE_TEST_REPRODUCTIONS` names the directory of the scripts. They need root, and the binaries that
its `run --build` makes.
"""

import os
import subprocess
import tomllib
from pathlib import Path

import pytest

PROJECT_DIRECTORY = Path(__file__).parents[2]
REPRODUCTIONS: dict[str, list[str]] = tomllib.loads(
    Path(__file__).with_name("reproductions.toml").read_text()
)


@pytest.mark.parametrize("issue", REPRODUCTIONS)
def test_manual_lists_issue(issue: str) -> None:
    _, _, known_issues = (PROJECT_DIRECTORY / "README.md").read_text().partition("## Known issues")
    known_issues += (PROJECT_DIRECTORY / "docs/known-issues.md").read_text()
    assert f"**{issue}" in known_issues


# Several scripts depend on a race, so a pass is not a failure.
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a known issue")
@pytest.mark.parametrize("name", [name for names in REPRODUCTIONS.values() for name in names])
def test_promise_holds(name: str) -> None:
    directory = os.environ.get("GYRE_TEST_REPRODUCTIONS")
    if directory is None or os.geteuid() != 0:
        pytest.skip("the reproductions need GYRE_TEST_REPRODUCTIONS and root")
    command = [f"{directory}/run", *name.split()]
    output = subprocess.run(command, cwd=PROJECT_DIRECTORY, capture_output=True, text=True).stdout
    if output.startswith("ERROR"):
        pytest.skip(f"the script did not reach its trigger: {output.splitlines()[0]}")
    if not output.startswith(("passed", "FAILED")):
        raise RuntimeError(f"{command} printed {output!r}")
    assert output.startswith("passed"), output
