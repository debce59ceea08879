#!/usr/bin/env python3
"""Times two example programs on Gyre and on differential dataflow, and prints a Markdown table.

Build both engines first: cargo build --release --manifest-path benchmarks/collections/Cargo.toml
"""

import argparse
import json
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any, NamedTuple

BINARY_DIRECTORY = Path(__file__).parent / "collections/target/release"


class Case(NamedTuple):
    program: str
    graph: str
    edges: int
    changes_per_epoch: int
    epochs: int
    workers: int


CASES = [
    Case("shortest-paths", "uniform", 20_000, 10, 1000, 1),
    Case("shortest-paths", "uniform", 20_000, 10, 1000, 8),
    Case("shortest-paths", "uniform", 1_000_000, 1000, 48, 1),
    Case("shortest-paths", "uniform", 2_000_000, 1000, 100, 8),
    Case("shortest-paths", "social", 2_000_000, 1000, 300, 8),
    Case("shortest-paths", "social", 20_000_000, 10_000, 64, 8),
    Case("strong-components", "uniform", 20_000, 10, 100, 1),
    Case("strong-components", "uniform", 20_000, 10, 100, 8),
    Case("strong-components", "uniform", 1_000_000, 1000, 32, 8),
    Case("strong-components", "social", 2_000_000, 1000, 32, 8),
]

# The peer runs two formulations, and the better one counts.
GYRE = ("gyre",)
PEERS = [("differential",), ("differential", "--library")]

Report = dict[str, Any]


def run_engine(engine: tuple[str, ...], case: Case, epochs_in_flight: int) -> Report:
    options = {**case._asdict(), "epochs_in_flight": epochs_in_flight}
    arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    command = [str(BINARY_DIRECTORY / engine[0]), *engine[1:], *arguments]
    report: Report = json.loads(subprocess.check_output(command))
    print(json.dumps({"engine": engine, **options, **report}), file=sys.stderr, flush=True)
    return report


def format_cell(reports: dict[tuple[str, ...], list[Report]], field: str, unit: float = 1) -> str:
    """Returns Gyre's median of `field`, the better peer's median, and their ratio."""
    medians = {
        engine: statistics.median(report[field] for report in runs) / unit
        for engine, runs in reports.items()
    }
    gyre, peer = medians[GYRE], min(medians[engine] for engine in PEERS)
    figures = [f"{value:.3g}" if value < 100 else f"{value:,.0f}" for value in (gyre, peer)]
    return f"{figures[0]} / {figures[1]} (**{peer / gyre:.1f}x**)"


def measure_case(case: Case, repeats: int) -> str:
    serial, pipelined = ({engine: list[Report]() for engine in [GYRE, *PEERS]} for _ in range(2))
    digests = set()
    for _ in range(repeats):
        for reports, epochs_in_flight in [(serial, 1), (pipelined, 16)]:
            for engine, runs in reports.items():
                runs.append(run_engine(engine, case, epochs_in_flight))
                digests.add(runs[-1]["digest"])
    if len(digests) > 1:
        sys.exit(f"the results of {case} differ: the digests are {sorted(digests)}")
    both = {engine: serial[engine] + pipelined[engine] for engine in serial}
    cells = [
        case.program,
        f"{case.edges:,} {case.graph}",
        f"{case.changes_per_epoch:,}",
        str(case.workers),
        format_cell(both, "load_ms"),
        format_cell(serial, "epoch_ms"),
        format_cell(pipelined, "epoch_ms"),
        format_cell(serial, "peak_resident_bytes", 2**20),
    ]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each engine")
    parser.add_argument("cases", type=int, nargs="*", help="indexes of the cases; all by default")
    arguments = parser.parse_args()
    print("| Program | Edges | Changes | Workers | Load, ms | Epoch, ms | 16 in flight | MiB |")
    print("|---" * 8 + "|")
    for index in arguments.cases or range(len(CASES)):
        print(measure_case(CASES[index], arguments.repeats), flush=True)


if __name__ == "__main__":
    main()
