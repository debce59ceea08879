#!/usr/bin/env python3
"""Runs the standard load with `max_age` under faults while the graph doubles, and verifies it.

A fault starts once a minute, as soon as `redundancy` is `full`: a node is killed or frozen for
20 s, restarts with a corrupt log segment, or loses its disk. The script prints a row per minute,
and then what the snapshots have cost. The exit status is 1 if a digest differs, an event is
refused or the last snapshot is older than a third of the run. Linux only.

    benchmarks/long_operation.py
    benchmarks/long_operation.py --minutes 10 --no-faults --mix 10/10/80    # the cost of snapshots
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path
from typing import Any

from support import ROOT, print_header, print_row, run_server

SAMPLE_INTERVAL_SECONDS = 0.5
OUTAGE_SECONDS = 20
FAULTS = ["kill", "freeze", "corrupt", "freeze", "wipe"]


@dataclass(frozen=True)
class Sample:
    time: float
    edge_count: int
    resident_bytes: dict[int, int]
    disk_bytes: int
    log_bytes: int
    first_log_epoch: int
    is_snapshot_running: bool
    is_redundancy_full: bool


class Cluster:
    """The nodes of `gyre up`, and those that have been restarted beside it until `stack` closes."""

    def __init__(self, directory: Path, options: argparse.Namespace) -> None:
        self.directory, self.options, self.stack = directory, options, contextlib.ExitStack()
        self.addresses = [f"127.0.0.1:{options.port + index}" for index in range(options.nodes)]
        self.faulty_index: int | None = None

    def start_server(self, *arguments: str) -> None:
        limit = f"--set=memory_limit_bytes={self.options.memory_limit_mb * 10**6}"
        command = [str(self.options.gyre), *arguments, limit]
        self.stack.enter_context(run_server(command, self.directory / "nodes.log"))

    def build_client_command(self, *arguments: object) -> list[str]:
        return [*map(str, [self.options.gyre, *arguments]), f"--url={','.join(self.addresses)}"]

    def fetch_json(self, path: str) -> Any:
        """Returns the first successful reply of a node without a fault, or None."""
        for index, address in enumerate(self.addresses):
            if index != self.faulty_index:
                with (
                    contextlib.suppress(OSError),
                    urllib.request.urlopen(f"http://{address}{path}", timeout=1) as response,
                ):
                    return json.load(response)
        return None

    def take_sample(self) -> Sample | None:
        paths = ["/v1/status", "/v1/prune", "/v1/epochs/latest"]
        status, pruning, summary = replies = [self.fetch_json(path) for path in paths]
        if None in replies:
            return None
        resident_bytes = {}
        for node in status["nodes"]:
            with contextlib.suppress(OSError, KeyError):
                page_count = int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1])
                # A killed process has no pages until its parent waits for it.
                if page_count > 0:
                    resident_bytes[node["pid"]] = page_count * os.sysconf("SC_PAGESIZE")
        data_directory = self.directory / "data"
        return Sample(
            time.time(),
            summary["edge_count"],
            resident_bytes,
            measure_disk_bytes([data_directory]),
            measure_disk_bytes(data_directory.glob("*/log")),
            pruning["first_log_epoch"],
            pruning["snapshot"] == "running",
            status["redundancy"] == "full",
        )

    def inject_fault(self, fault: str, node: dict[str, Any], generator: random.Random) -> None:
        """Applies `fault` to `node` for OUTAGE_SECONDS."""
        self.faulty_index = index = self.addresses.index(node["http_address"])
        data_directory = self.directory / f"data/node-{index}"
        os.kill(node["pid"], signal.SIGSTOP if fault == "freeze" else signal.SIGKILL)
        time.sleep(OUTAGE_SECONDS)
        arguments = ["node", f"--data-dir={data_directory}"]
        # A node whose replicas have moved has no segment.
        if fault == "corrupt" and (paths := sorted(data_directory.glob("log/*/*.segment"))):
            corrupt_file(generator.choice(paths))
        elif fault == "wipe":
            shutil.rmtree(data_directory)
            arguments.append(f"--join={self.addresses[index - 1]}")
        if fault == "freeze":
            os.kill(node["pid"], signal.SIGCONT)
        else:
            self.start_server(*arguments)
        self.faulty_index = None

    def inject_faults(self, end_event: threading.Event, faults: list[tuple[float, str]]) -> None:
        """Appends the time and the description of each fault to `faults`, until `end_event`."""
        generator, next_time = random.Random(self.options.seed), time.time() + 60
        while not end_event.wait(1):
            status = self.fetch_json("/v1/status")
            if time.time() >= next_time and status and status["redundancy"] == "full":
                fault, next_time = FAULTS[len(faults) % len(FAULTS)], time.time() + 60
                node = generator.choice([it for it in status["nodes"] if it["state"] == "up"])
                faults.append((time.time(), f"{fault} {node['id']}"))
                self.inject_fault(fault, node, generator)


def corrupt_file(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(b"corrupt!")


def measure_disk_bytes(directories: Iterable[Path]) -> int:
    byte_count = 0
    for directory in directories:
        for parent, _, names in os.walk(directory):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    byte_count += 512 * Path(parent, name).stat().st_blocks
    return byte_count


def compute_p99_ms(seconds: Iterable[dict[str, Any]]) -> int:
    """Returns the p99 freshness of `seconds` from the series of a report, or 0 without events."""
    buckets: Counter[int] = Counter()
    for second in seconds:
        buckets.update({int(key): it for key, it in second["histograms"]["freshness"].items()})
    remaining_count = 0.99 * buckets.total()
    for microseconds, event_count in sorted(buckets.items()):
        remaining_count -= event_count
        if remaining_count <= 0:
            return microseconds // 1000
    return 0


def print_minutes(
    report: dict[str, Any], samples: list[Sample], faults: list[tuple[float, str]], limit: int
) -> None:
    def get_minute(unix_seconds: float) -> int:
        return int((unix_seconds - report["start_unix_seconds"]) // 60)

    print_header(
        [
            *["Minute", "Million edges", "p99 ms", "Longest gap, ms", "Refused events"],
            *["Peak bytes per edge: resident, disk, log", "Fullest node: median, peak"],
            *["First epoch of the log", "Redundancy full", "Faults"],
        ]
    )
    for minute, group in groupby(samples, lambda sample: get_minute(sample.time)):
        rows = list(group)
        columns = [(sum(it.resident_bytes.values()), it.disk_bytes, it.log_bytes) for it in rows]
        seconds = report["series"][60 * minute :][:60] if minute >= 0 else []
        usages = [max(it.resident_bytes.values(), default=0) / limit for it in rows]
        print_row(
            *[minute, f"{rows[-1].edge_count / 1e6:.1f}", compute_p99_ms(seconds)],
            round(max((it["longest_completion_gap_ms"] or 0 for it in seconds), default=0)),
            sum(it["refused_events"] for it in seconds),
            ", ".join(f"{max(it) / rows[-1].edge_count:.0f}" for it in zip(*columns, strict=True)),
            f"{statistics.median(usages):.0%}, {max(usages):.0%}",
            rows[-1].first_log_epoch,
            f"{sum(it.is_redundancy_full for it in rows) / len(rows):.0%}",
            ", ".join(fault for start, fault in faults if get_minute(start) == minute),
        )


def print_snapshots(report: dict[str, Any], samples: list[Sample]) -> None:
    """Prints the time and memory of each snapshot, and p99 with and without one."""
    print()
    print_header(["Snapshot from second", "Seconds", "Extra resident memory: all nodes, one node"])
    start_time, end_index = report["start_unix_seconds"], 0
    for is_running, group in groupby(samples, lambda sample: sample.is_snapshot_running):
        rows = list(group)
        start_index, end_index = end_index, end_index + len(rows)
        if not is_running or start_index == 0 or end_index == len(samples):
            continue
        if samples[start_index - 1].first_log_epoch == samples[end_index].first_log_epoch:
            continue
        before, extra_memory = samples[start_index - 1].resident_bytes, "includes a fault"
        if all(it.is_redundancy_full and it.resident_bytes.keys() == before.keys() for it in rows):
            total_ratio = max(sum(it.resident_bytes.values()) for it in rows) / sum(before.values())
            node_ratio = max(it.resident_bytes[pid] / before[pid] for it in rows for pid in before)
            extra_memory = f"{total_ratio - 1:.1%}, {node_ratio - 1:.1%}"
        print_row(
            round(rows[0].time - start_time), round(rows[-1].time - rows[0].time), extra_memory
        )
    for is_running, label in [(False, "without"), (True, "during")]:
        indexes = {
            int(sample.time - start_time)
            for sample in samples
            if sample.is_redundancy_full and sample.is_snapshot_running == is_running
        }
        seconds = [second for index, second in enumerate(report["series"]) if index in indexes]
        print(f"p99 {label} a snapshot: {compute_p99_ms(seconds)} ms in {len(seconds)} s")


def run_load(cluster: Cluster) -> tuple[list[Sample], list[tuple[float, str]]]:
    """Loads the graph and sends the stream. Returns the samples and the faults."""
    options, directory = cluster.options, cluster.directory
    seed_option = f"--seed={options.seed}"
    arguments = ["load", "--initial", "--finish", f"--generate={options.edges}", seed_option]
    subprocess.run(cluster.build_client_command(*arguments), check=True)
    command = cluster.build_client_command(
        *["bench", f"--edges={options.edges}", seed_option, f"--mix={options.mix}"],
        *[f"--rate={options.rate}", f"--duration={options.minutes}m", "--drain-timeout=5m"],
        *[f"--report={directory}/report.json", f"--receipts={directory}/receipts"],
    )
    samples, faults, end_event = list[Sample](), list[tuple[float, str]](), threading.Event()
    with (directory / "bench.log").open("w") as log, ThreadPoolExecutor() as executor:
        bench = subprocess.Popen(command, stdout=log, stderr=log)
        if options.no_faults:
            end_event.set()
        injection = executor.submit(cluster.inject_faults, end_event, faults)
        try:
            while bench.poll() is None:
                if injection.done():
                    injection.result()
                samples.extend(filter(None, [cluster.take_sample()]))
                time.sleep(SAMPLE_INTERVAL_SECONDS)
        finally:
            bench.terminate()
            end_event.set()
    return samples, faults


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--edges", type=int, default=16_000_000, help="edges of the initial graph (16000000)")
    add("--minutes", type=int, default=60, help="length of the stream (60)")
    add("--rate", type=int, default=45_000, help="events per second (45000)")
    add("--mix", default="15/5/80", help="follows, unfollows and messages (15/5/80)")
    add("--max-age", default="2m", help="retention.max_age (2m)")
    add("--window-epochs", type=int, default=800, help="trending.window_epochs (800)")
    add("--nodes", type=int, default=4, help="processes, each with one copy of a worker (4)")
    add("--memory-limit-mb", type=int, default=640, help="the memory limit of each node (640)")
    add("--no-faults", action="store_true", help="inject no fault")
    add("--seed", type=int, default=1, help="seed of the graph and of the faults (1)")
    add("--gyre", type=Path, default=ROOT / "target/release/gyre", help="the binary")
    add("--port", type=int, default=7400, help="the first node's HTTP port (7400)")
    add("--data-dir", type=Path, default=ROOT / "target", help="for the data and logs (target)")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    directory = Path(tempfile.mkdtemp(prefix="gyre-long-operation-", dir=options.data_dir))
    print(f"The logs and the report stay in {directory}", flush=True)
    (directory / "job.toml").write_text(
        f"trending.window_epochs = {options.window_epochs}\n"
        f"retention.max_age = '{options.max_age}'\n"
    )
    cluster = Cluster(directory, options)
    with cluster.stack:
        cluster.stack.callback(shutil.rmtree, directory / "data", ignore_errors=True)
        cluster.start_server(
            *["up", "--await-load", f"--data-dir={directory}/data", f"--job={directory}/job.toml"],
            *[f"--nodes={options.nodes}", "--workers-per-node=1", "--copies=2"],
            f"--port={options.port}",
        )
        samples, faults = run_load(cluster)
    report = json.loads((directory / "report.json").read_text())
    print_minutes(report, samples, faults, options.memory_limit_mb * 10**6)
    print_snapshots(report, samples)
    counts = report["counts"]
    print(f"{len(faults)} faults, p99 {report['freshness_ms']['p99']:.0f} ms, {counts}", flush=True)
    subprocess.run([options.gyre, "verify", "--receipts", directory / "receipts"], check=True)
    is_pruning = samples[-1].first_log_epoch > samples[len(samples) * 2 // 3].first_log_epoch
    sys.exit(not is_pruning or counts["refused_events"] + counts["unfinished_events"] > 0)


if __name__ == "__main__":
    main()
