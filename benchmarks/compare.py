#!/usr/bin/env python3
"""Runs Gyre and the differential-dataflow peer on the same cores, graph and epochs.

Gyre is a `gyre up` cluster, with HTTP, JSON parsing, the replicated log and checkpoints. Its load
generator runs on the remaining cores. The exit status is 1 if any digests differ. Linux only.

    benchmarks/compare.py                                # all standard cases
    benchmarks/compare.py 40M:3000:600 --repeats 3       # EDGES:EVENTS_PER_EPOCH:EPOCHS
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from support import POLL_SECONDS, ROOT, pin_command, print_header, print_row, run_server

PEER_DIRECTORY = ROOT / "benchmarks/peer"
# Gyre runs each for long enough to commit three checkpoints.
STANDARD_CASES = ["5M:375:4000", "40M:3000:2200", "40M:30000:700", "200M:15000:1400"]
START_TIMEOUT_SECONDS = 30
LOAD_TIMEOUT_SECONDS = 1800
COLUMNS = [
    *["Edges", "Events per epoch", "System", "Events/s", "p50 ms", "p99 ms", "Load s"],
    *["Bytes per edge", "Checkpoints", "Speedup"],
]


@dataclass(frozen=True)
class Case:
    edge_count: int
    events_per_epoch: int
    epoch_count: int

    @staticmethod
    def parse(text: str) -> "Case":
        edge_count, events_per_epoch, epoch_count = text.replace("M", "000000").split(":")
        return Case(int(edge_count), int(events_per_epoch), int(epoch_count))

    @property
    def window_epochs(self) -> int:
        """The trending window fills in the first half of the run and slides in the second."""
        return max(1, self.epoch_count // 2)


@dataclass(frozen=True)
class Measurement:
    events_per_second: float
    p50_ms: float
    p99_ms: float
    load_seconds: float
    resident_bytes: int
    digests: dict[str, str]
    checkpoint_count: int = 0


def run_command(cores: str, *command: object) -> str:
    result = subprocess.run(pin_command(cores, *command), capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"{' '.join(map(str, command))} exited with {result.returncode}:\n{result.stderr}")
    return result.stdout


def fetch_json(url: str, timeout_seconds: float) -> Any:
    """Retries until `url` answers with status 200."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            with urllib.request.urlopen(url) as response:
                return json.load(response)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(POLL_SECONDS)


def read_resident_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def list_case_options(case: Case, options: argparse.Namespace) -> list[str]:
    """Returns the options that `gyre bench` and the peer share."""
    return [
        f"--edges={case.edge_count}",
        f"--events-per-epoch={case.events_per_epoch}",
        f"--epochs={case.epoch_count}",
        f"--epochs-in-flight={options.epochs_in_flight}",
        f"--seed-count={options.seed_count}",
        f"--producers={options.producers or options.workers}",
    ]


@contextlib.contextmanager
def start_cluster(case: Case, options: argparse.Namespace, url: str) -> Iterator[float]:
    """Runs a cluster whose first node is at `url`, and yields the seconds that its load took."""
    with tempfile.TemporaryDirectory(prefix="gyre-compare-", dir=options.data_dir) as directory:
        job_path = Path(directory, "job.toml")
        job_path.write_text(
            f"[epochs]\ninterval_ms = 0\n[trending]\nwindow_epochs = {case.window_epochs}\n"
        )
        command = pin_command(
            options.system_cores,
            *[options.gyre, "up", f"--job={job_path}", f"--data-dir={directory}/data"],
            *[f"--port={options.port}", f"--nodes={options.nodes}"],
            f"--workers-per-node={options.workers // options.nodes}",
            *[f"--set={setting}" for setting in options.set],
        )
        seed_option = f"--seed-count={options.seed_count}"
        if options.load_from_files:
            run_command(
                *[options.client_cores, options.gyre, "generate", f"--edges={case.edge_count}"],
                *[seed_option, "--epochs=0", f"--output-dir={directory}/load"],
            )
            command += [
                f"--edges={directory}/load/edges.txt",
                f"--seeds={directory}/load/seeds.txt",
            ]
        else:
            command.append("--await-load")
        with run_server(command, Path(directory, "log")):
            for port in range(options.port, options.port + options.nodes):
                fetch_json(f"http://127.0.0.1:{port}/v1/status", START_TIMEOUT_SECONDS)
            start_time = time.monotonic()
            if not options.load_from_files:
                run_command(
                    *[options.client_cores, options.gyre, "load", f"--url={url}", "--initial"],
                    *["--finish", f"--generate={case.edge_count}", seed_option],
                )
            fetch_json(f"{url}/v1/epochs/0?wait_ms=1000", LOAD_TIMEOUT_SECONDS)
            yield time.monotonic() - start_time


def measure_gyre(case: Case, options: argparse.Namespace) -> Measurement:
    url = f"http://127.0.0.1:{options.port}"
    with start_cluster(case, options, url) as load_seconds:
        bench_command = [
            options.gyre,
            "bench",
            f"--url={url}",
            "--json",
            *list_case_options(case, options),
        ]
        report = json.loads(run_command(options.client_cores, *bench_command))
        nodes = fetch_json(f"{url}/v1/status", START_TIMEOUT_SECONDS)["nodes"]
        return Measurement(
            events_per_second=report["events_per_second"],
            p50_ms=report["freshness_ms"]["p50"],
            p99_ms=report["freshness_ms"]["p99"],
            load_seconds=load_seconds,
            checkpoint_count=report["checkpoint_count"],
            resident_bytes=sum(read_resident_bytes(node["pid"]) for node in nodes),
            digests=fetch_json(f"{url}/v1/epochs/{case.epoch_count}", START_TIMEOUT_SECONDS)[
                "digests"
            ],
        )


def measure_peer(case: Case, options: argparse.Namespace) -> Measurement:
    output = run_command(
        options.system_cores,
        *[
            options.peer,
            f"--workers={options.cores}",
            f"--window-epochs={case.window_epochs}",
        ],
        *list_case_options(case, options),
    )
    return Measurement(**json.loads(output))


def print_measurement(case: Case, system: str, measurement: Measurement, speedup: str) -> None:
    print_row(
        *[f"{case.edge_count:,}", f"{case.events_per_epoch:,}", system],
        f"{measurement.events_per_second:,.0f}",
        *[f"{measurement.p50_ms:.0f}", f"{measurement.p99_ms:.0f}"],
        f"{measurement.load_seconds:.1f}",
        f"{measurement.resident_bytes / case.edge_count:.0f}",
        *[measurement.checkpoint_count, speedup],
    )


def compare_systems(case: Case, options: argparse.Namespace) -> bool:
    """Prints one row per system, and returns whether their final digests are equal."""
    measurements: dict[str, Measurement] = {}
    for system, measure in [("peer", measure_peer), ("gyre", measure_gyre)]:
        if options.only in (None, system):
            measurements[system] = measurement = measure(case, options)
            peer = measurements.get("peer")
            speedup = (
                f"{measurement.events_per_second / peer.events_per_second:.2f}" if peer else ""
            )
            print_measurement(case, system, measurement, speedup)
    digests = {system: measurement.digests for system, measurement in measurements.items()}
    are_equal = all(value == measurement.digests for value in digests.values())
    if options.only or not are_equal:
        print(
            f"{'digests' if are_equal else 'error: the digests differ'}: {digests}", file=sys.stderr
        )
    return are_equal


def build_program(directory: Path, name: str) -> Path:
    subprocess.run(
        ["cargo", "build", "--release", "--target-dir=target"], cwd=directory, check=True
    )
    return directory / "target/release" / name


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "cases", nargs="*", type=Case.parse, default=list(map(Case.parse, STANDARD_CASES))
    )
    parser.add_argument("--cores", type=int, default=8, help="cores of the measured system (8)")
    parser.add_argument("--nodes", type=int, default=2, help="Gyre's processes (2)")
    parser.add_argument("--workers", type=int, help="Gyre's workers over all nodes (one per core)")
    parser.add_argument("--producers", type=int, help="generated streams (one per worker)")
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of `gyre up`"
    )
    parser.add_argument("--epochs-in-flight", type=int, default=16, help="for both systems (16)")
    parser.add_argument("--seed-count", type=int, default=100, help="rank seeds (100)")
    parser.add_argument("--repeats", type=int, default=1, help="alternating runs of each case (1)")
    parser.add_argument(
        "--only", choices=["gyre", "peer"], help="run one system and print its digests"
    )
    parser.add_argument(
        "--load-from-files", action="store_true", help="for the tag `baseline`: use `up --edges`"
    )
    parser.add_argument("--gyre", type=Path, help="the gyre binary (built from this checkout)")
    parser.add_argument("--peer", type=Path, help="the gyre-peer binary (built from this checkout)")
    parser.add_argument("--port", type=int, default=7400, help="the first node's HTTP port (7400)")
    parser.add_argument(
        "--data-dir", type=Path, default=ROOT / "target", help="a directory on a disk (target)"
    )
    options = parser.parse_args()
    options.workers = options.workers or options.cores
    cores = list(map(str, sorted(os.sched_getaffinity(0))))
    if len(cores) <= options.cores:
        parser.error(
            f"--cores {options.cores} leaves none of the {len(cores)} cores for the load generator"
        )
    if options.workers % options.nodes != 0:
        parser.error(f"--workers {options.workers} must be a multiple of --nodes {options.nodes}")
    options.system_cores = ",".join(cores[: options.cores])
    options.client_cores = ",".join(cores[options.cores :])
    return options


def main() -> None:
    options = parse_options()
    if options.only != "peer":
        options.gyre = options.gyre or build_program(ROOT, "gyre")
    if options.only != "gyre":
        options.peer = options.peer or build_program(PEER_DIRECTORY, "gyre-peer")
    options.data_dir.mkdir(parents=True, exist_ok=True)
    print_header(COLUMNS)
    outcomes = [
        compare_systems(case, options) for case in options.cases for _ in range(options.repeats)
    ]
    sys.exit(0 if all(outcomes) else 1)


if __name__ == "__main__":
    main()
