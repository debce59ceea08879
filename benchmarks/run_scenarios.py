#!/usr/bin/env python3
"""Runs workload scenarios against a cluster, verifies their results and prints one row for each.

Each argument gets a fresh `gyre up` cluster. Scenarios joined by `+` run one after another on the
same cluster, whose graph is that of the first. `standard` is the load without a scenario. The exit
status is 1 if any run fails or any digest differs. Linux only.

    benchmarks/run_scenarios.py                           # all scenarios, 40 million edges
    benchmarks/run_scenarios.py chain+ring celebrity --kill-at 12
    benchmarks/run_scenarios.py merge-split+chain --edges 150M --url "$GYRE_URL"
    benchmarks/run_scenarios.py standard --mix 10/10/80 --duration 3600 --series-interval 60
"""

import argparse
import contextlib
import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

from support import ROOT, pin_command, print_header, print_row, run_server

ALL_GROUPS = [
    "standard+chain+ring+tree+mesh+smallest-id+seed-churn+celebrity",
    "bulk-follower+topic-spike+dominant-author+unique-topics+many-seeds",
    "merge-split",
    "bot-tree+rival-hub",
    "mass-deletion",
    "consecutive-ids",
    "shared-low-bits",
    "multiple-ids",
]
COLUMNS = [
    *["Scenario", "Load s", "p50 ms", "p99 ms", "Max ms", "Under 1 s from second", "Refused"],
    *["Rounds", "Max/mean: busy, sent, resident", "Bytes per edge: peak, end", "Digests"],
]
SAMPLE_INTERVAL_SECONDS = 2
REQUEST_TIMEOUT_SECONDS = 2
START_TIMEOUT_SECONDS = 60
# `gyre bench` saves the summaries of the epochs that are multiples of this.
SAVED_EPOCH_INTERVAL = 100


@dataclass(frozen=True)
class Sample:
    """The sum of each metric over the nodes that answered, at one second of a run."""

    second: float
    worker_count: int
    metrics: dict[str, float]
    explanations: set[str]


@dataclass(frozen=True)
class Run:
    name: str
    report: dict[str, Any]
    samples: list[Sample]

    def select_checked_epochs(self) -> list[int]:
        """Returns a saved epoch in the middle, because most scenarios undo their edges."""
        first, last = self.report["measured_epochs"]
        middle = (first + last) // 2 // SAVED_EPOCH_INTERVAL * SAVED_EPOCH_INTERVAL
        return [middle] if middle >= first else []


class Cluster:
    def __init__(self, url: str, directory: Path, options: argparse.Namespace) -> None:
        self.url, self.directory, self.options = url, directory, options
        self.addresses = [address.split("://")[-1] for address in url.split(",")]
        ca_path = os.environ.get("GYRE_CA")
        self.tls_context = ssl.create_default_context(cafile=ca_path) if ca_path else None

    def fetch_text(self, address: str, path: str) -> str:
        """Returns the reply of the node at `address`, or an empty string if the request fails."""
        token = os.environ.get("GYRE_TOKEN")
        request = urllib.request.Request(
            f"{'https' if self.tls_context else 'http'}://{address}{path}",
            headers={"Authorization": f"Bearer {token}"} if token else {},
        )
        try:
            with urllib.request.urlopen(
                request, timeout=REQUEST_TIMEOUT_SECONDS, context=self.tls_context
            ) as response:
                return str(response.read().decode())
        except OSError:
            return ""

    def fetch_status(self) -> Any:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            for address in self.addresses:
                status = json.loads(self.fetch_text(address, "/v1/status") or "{}")
                if status.get("has_quorum"):
                    return status
            time.sleep(0.2)
        raise TimeoutError(f"no node of {self.url} had a quorum within {START_TIMEOUT_SECONDS} s")

    def start_client(self, *arguments: object) -> "subprocess.Popen[bytes]":
        command = [self.options.gyre, *arguments, f"--url={self.url}"]
        return subprocess.Popen(
            pin_command(self.options.client_cores, *command), stdout=subprocess.DEVNULL
        )

    def sample_until_exit(
        self, process: "subprocess.Popen[bytes]", kill_second: float | None = None
    ) -> list[Sample]:
        """Samples while `process` runs, and kills one node at `kill_second`."""
        start_time, samples = time.monotonic(), []
        while True:
            second, status = time.monotonic() - start_time, self.fetch_status()
            nodes = [node for node in status["nodes"] if node["state"] == "up"]
            if kill_second is not None and second >= kill_second:
                # The first node stays, because the client commands start there.
                os.kill([node for node in nodes if node["workers"]][-1]["pid"], signal.SIGKILL)
                kill_second = None
            metrics: Counter[str] = Counter()
            for node in nodes:
                metrics.update(parse_metrics(self.fetch_text(node["http_address"], "/metrics")))
            explanations = {cause.get("explanation") for cause in status["blocked_on"]} - {None}
            samples.append(Sample(second, status["worker_count"], dict(metrics), explanations))
            with contextlib.suppress(subprocess.TimeoutExpired):
                if process.wait(SAMPLE_INTERVAL_SECONDS) != 0:
                    raise subprocess.CalledProcessError(process.returncode, process.args)
                return samples

    def load_graph(self, name: str) -> str:
        """Loads the initial graph of the scenario `name`, and describes the time and the memory."""
        start_time = time.monotonic()
        arguments = [f"--generate={self.options.edges}", *list_scenario_options(name)]
        samples = self.sample_until_exit(
            self.start_client("load", "--initial", "--finish", *arguments)
        )
        seconds = time.monotonic() - start_time
        return f"{seconds:.1f} ({max(self.list_bytes_per_edge(samples)):.0f} bytes per edge)"

    def run_scenario(self, name: str, number: int) -> Run:
        options, report_path = self.options, self.directory / f"{number}.json"
        process = self.start_client(
            *["bench", f"--edges={options.edges}", f"--duration={options.duration}s"],
            *[f"--report={report_path}", f"--receipts={self.directory}/{number}.receipts"],
            *[f"--mix={options.mix}", "--drain-timeout=5m", *list_scenario_options(name)],
            *options.bench_option,
        )
        samples = self.sample_until_exit(process, options.kill_at)
        return Run(name, json.loads(report_path.read_text()), samples)

    def restart_failed_nodes(self, stack: contextlib.ExitStack) -> None:
        """Starts the nodes that are down until `stack` closes, and waits for full redundancy."""
        for node in self.fetch_status()["nodes"]:
            if node["state"] == "down":
                data_option = f"--data-dir={self.directory}/data/node-{node['id']}"
                stack.enter_context(start_server(self.directory, self.options, "node", data_option))
        while self.fetch_status()["redundancy"] != "full":
            time.sleep(SAMPLE_INTERVAL_SECONDS)

    def verify_runs(self, runs: list[Run], has_all_receipts: bool) -> bool:
        epochs = [epoch for run in runs for epoch in run.select_checked_epochs()]
        arguments: list[object] = ["verify", *[f"--epoch={it}" for it in [*epochs, "latest"]]]
        if has_all_receipts:
            arguments += ["--receipts", *self.directory.glob("*.receipts")]
        return self.start_client(*arguments).wait() == 0

    def list_bytes_per_edge(self, samples: list[Sample]) -> list[float]:
        return [
            sample.metrics.get("gyre_memory_resident_bytes", 0) / self.options.edges
            for sample in samples
        ]


def parse_metrics(text: str) -> dict[str, float]:
    """Returns the sum over the labels of each metric in Prometheus `text`."""
    sums: dict[str, float] = {}
    for line in text.splitlines():
        if line and not line.startswith("#"):
            series, value = line.rsplit(" ", 1)
            name = series.split("{")[0]
            sums[name] = sums.get(name, 0) + float(value)
    return sums


def list_scenario_options(name: str) -> list[str]:
    return [] if name == "standard" else [f"--scenario={name}"]


def start_server(
    directory: Path, options: argparse.Namespace, *arguments: str
) -> contextlib.AbstractContextManager[None]:
    settings = [f"--set={setting}" for setting in options.set]
    command = pin_command(options.cores, options.gyre, *arguments, *settings)
    return run_server(command, directory / f"{arguments[0]}.log")


def start_cluster(directory: Path, options: argparse.Namespace, stack: contextlib.ExitStack) -> str:
    """Runs an empty cluster until `stack` closes, and returns the address of its first node."""
    arguments = [
        *["up", "--await-load", f"--data-dir={directory}/data", f"--port={options.port}"],
        *[f"--nodes={options.nodes}", f"--workers-per-node={options.workers_per_node}"],
        *([f"--job={options.job}"] if options.job else []),
    ]
    stack.enter_context(start_server(directory, options, *arguments))
    return f"127.0.0.1:{options.port}"


def compute_max_rounds(samples: list[Sample]) -> float:
    """Returns the highest mean of the rounds per epoch over the samples with at least 10 epochs."""
    ratios = [0.0]
    for earlier, later in pairwise(samples):
        rounds, epochs = (
            later.metrics.get(name, 0) - earlier.metrics.get(name, 0)
            for name in ["gyre_worker_rounds_total", "gyre_worker_retired_epochs_total"]
        )
        if epochs >= 10 * later.worker_count:
            ratios.append(rounds / epochs)
    return max(ratios)


def print_run(cluster: Cluster, run: Run, load: str, verification: str) -> None:
    report, bytes_per_edge = run.report, cluster.list_bytes_per_edge(run.samples)
    stale_seconds = [row["second"] for row in report["series"] if row["freshness_p99_ms"] >= 1000]
    spreads = [spread for spread in (report["balance"] or {}).values() if spread]
    print_row(
        *[run.name, load],
        *[f"{report['freshness_ms'][quantile]:.0f}" for quantile in ["p50", "p99", "max"]],
        max(stale_seconds, default=-1) + 1,
        report["counts"]["refused_events"],
        f"{compute_max_rounds(run.samples):.0f}",
        ", ".join(f"{spread['max_over_mean']:.2f}" for spread in spreads),
        f"{max(bytes_per_edge):.0f}, {bytes_per_edge[-1]:.0f}",
        verification,
    )
    for explanation in sorted({text for sample in run.samples for text in sample.explanations}):
        print(f"{run.name}: the status said: {explanation}", file=sys.stderr)


def print_series(run: Run, interval: int) -> None:
    """Prints the median and the maximum of some figures for every `interval` seconds of `run`."""
    print()
    print_header(["Second", "Resident MB", "Checkpoint MB", "p99 ms of each second"])
    for start in range(0, int(run.samples[-1].second) - SAMPLE_INTERVAL_SECONDS, interval):
        samples = [sample for sample in run.samples if 0 <= sample.second - start < interval]
        columns = [
            [sample.metrics.get(name, 0) / 1e6 for sample in samples]
            for name in ["gyre_memory_resident_bytes", "gyre_checkpoint_stored_bytes"]
        ]
        columns.append([row["freshness_p99_ms"] for row in run.report["series"][start:][:interval]])
        print_row(start, *[f"{median(it):.0f}, {max(it):.0f}" if it else "" for it in columns])


def run_group(names: list[str], options: argparse.Namespace) -> bool:
    """Runs the scenarios `names` on one cluster, and returns whether their results are exact."""
    with tempfile.TemporaryDirectory(prefix="gyre-scenarios-", dir=options.data_dir) as path:
        directory, runs = Path(path), list[Run]()
        with contextlib.ExitStack() as stack:
            url = options.url or start_cluster(directory, options, stack)
            cluster = Cluster(url, directory, options)
            is_empty = cluster.fetch_status()["complete_epoch"] is None
            load = cluster.load_graph(names[0]) if is_empty else ""
            for name in names:
                if options.kill_at is not None:
                    cluster.restart_failed_nodes(stack)
                time.sleep(options.pause)
                runs.append(cluster.run_scenario(name, len(runs)))
        # A local cluster has stopped, which leaves its memory to the reference.
        is_exact = cluster.verify_runs(runs, has_all_receipts=is_empty)
        for run in runs:
            print_run(cluster, run, load, "equal" if is_exact else "NOT VERIFIED")
            if options.series_interval:
                print_series(run, options.series_interval)
        return is_exact


def parse_count(text: str) -> int:
    return int(text.upper().replace("K", "0" * 3).replace("M", "0" * 6).replace("B", "0" * 9))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("groups", nargs="*", default=ALL_GROUPS, metavar="SCENARIO[+SCENARIO...]")
    add("--edges", type=parse_count, default="40M", help="edges of the initial graph (40M)")
    add("--mix", default="15/5/80", help="follows, unfollows and messages (15/5/80)")
    add("--duration", type=int, default=55, help="seconds of each run (55)")
    add("--pause", type=float, default=3, help="idle seconds before each run (3)")
    add("--bench-option", action="append", default=[], help="as in --bench-option=--binary")
    add("--series-interval", type=int, metavar="SECONDS", help="also print a time series")
    add("--gyre", default=ROOT / "target/release/gyre", help="the binary")
    add("--client-cores", metavar="LIST", help="cores of the load generator and the reference")
    add("--data-dir", type=Path, default=ROOT / "target", help="a directory on a disk (target)")
    add("--url", help="a running cluster, with GYRE_TOKEN and GYRE_CA; loaded if it is empty")
    add = parser.add_argument_group("without --url").add_argument
    add("--nodes", type=int, default=8, help="processes (8)")
    add("--workers-per-node", type=int, default=1, help="workers of each (1)")
    add("--cores", metavar="LIST", help="cores of the nodes, such as 0-7")
    add("--port", type=int, default=7400, help="the first node's HTTP port (7400)")
    add("--job", type=Path, help="the job file")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the nodes")
    add("--kill-at", type=float, metavar="SECOND", help="kill a node at this second of each run")
    options = parser.parse_args()
    if options.url and (options.kill_at is not None or len(options.groups) > 1):
        parser.error("--url takes one group of scenarios, and no --kill-at")
    return options


def main() -> None:
    options = parse_options()
    options.data_dir.mkdir(parents=True, exist_ok=True)
    print_header(COLUMNS)
    outcomes = [run_group(group.split("+"), options) for group in options.groups]
    sys.exit(0 if all(outcomes) else 1)


if __name__ == "__main__":
    main()
