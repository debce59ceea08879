#!/usr/bin/env python3
"""Measures the control plane of many idle nodes, through the restart of one of three zones.

    benchmarks/time_idle_nodes.py target/release/gyre --nodes 1000

It runs each node as a process, with TLS, in a temporary directory, and prints a Markdown table.
Arguments after `--` go to `gyre init`.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from support import print_header, print_row

ZONE_COUNT = 3
STATUS_INTERVAL_SECONDS = 1
# The peak of a phase is its highest mean over this time.
PEAK_SECONDS = 5
ZONE_OUTAGE_SECONDS = 20
# A node with many connections releases the idle ones within this time.
RELEASE_SECONDS = 45


@dataclass
class Sample:
    time: float
    # By process id, for the nodes that run.
    cpu_seconds: dict[int, float]
    replica_process_ids: list[int]


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def count_sockets(process_id: int) -> int:
    descriptors = Path(f"/proc/{process_id}/fd").iterdir()
    return sum(descriptor.is_socket() for descriptor in descriptors)


def count_packets() -> int:
    lines = Path("/proc/self/net/dev").read_text().splitlines()
    return int(next(line for line in lines if "lo:" in line).partition(":")[2].split()[1])


def get_host(node: int) -> str:
    return f"127.0.{node // 250}.{node % 250 + 1}"


def compute_cpu_share(first: Sample, last: Sample, process_id: int) -> float:
    return (last.cpu_seconds[process_id] - first.cpu_seconds[process_id]) / (last.time - first.time)


def compute_leader_share(first: Sample, last: Sample) -> float:
    """Returns the share of the busiest metadata replica, which bounds that of the leader."""
    process_ids = first.replica_process_ids + last.replica_process_ids
    return max((compute_cpu_share(first, last, pid) for pid in process_ids), default=0)


class Cluster:
    def __init__(self, gyre: Path, directory: Path, first_port: int) -> None:
        self.gyre, self.directory, self.first_port = gyre, directory, first_port
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def create_bundle(self, node_count: int, init_arguments: list[str]) -> None:
        hosts = (
            f"{get_host(node)}:{self.first_port} zone=zone-{node % ZONE_COUNT}\n"
            for node in range(node_count)
        )
        (self.directory / "hosts").write_text("".join(hosts))
        command = [str(self.gyre), "init", "--hosts", "hosts", "--output", "bundle"]
        subprocess.run(command + init_arguments, cwd=self.directory, check=True, stdout=sys.stderr)

    def start_node(self, node: int) -> None:
        command = [str(self.gyre), "node", "--bundle", "bundle", "--id", str(node)]
        with (self.directory / f"node-{node}.log").open("a") as log:
            self.processes[node] = subprocess.Popen(
                [*command, "--data-dir", f"node-{node}"], cwd=self.directory, stdout=log, stderr=log
            )

    def kill_nodes(self, nodes: list[int]) -> None:
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self.processes.pop(node).wait()

    def run_client(self, *arguments: str) -> subprocess.CompletedProcess[bytes]:
        """Runs a client command against the last running node."""
        client, node = self.directory / "bundle" / "client", max(self.processes)
        environment = os.environ | {
            "GYRE_URL": f"{get_host(node)}:{self.first_port}",
            "GYRE_CA": str(client / "ca.pem"),
            "GYRE_TOKEN": (client / "admin.token").read_text().strip(),
        }
        command = [str(self.gyre), *arguments]
        return subprocess.run(command, env=environment, capture_output=True, check=False)

    def get_status(self) -> Any:
        result = self.run_client("status", "--json", "--retry-timeout", "1s")
        return json.loads(result.stdout) if result.stdout else None

    def measure_phase(
        self, name: str, min_seconds: float, is_done: Callable[[Any], bool], timeout: float
    ) -> int:
        """Samples until `is_done` holds for the status, prints a row, and returns the leader."""
        samples: list[Sample] = []
        start_time, first_packet_count = time.monotonic(), count_packets()
        while True:
            for node, process in self.processes.items():
                if process.poll() is not None:
                    sys.exit((self.directory / f"node-{node}.log").read_text()[-2000:])
            status = self.get_status()
            replicas = [
                self.processes[node["id"]].pid
                for node in (status["nodes"] if status else [])
                if node["is_metadata_replica"] and node["id"] in self.processes
            ]
            process_ids = [process.pid for process in self.processes.values()]
            cpu_seconds = {process_id: read_cpu_seconds(process_id) for process_id in process_ids}
            samples.append(Sample(time.monotonic(), cpu_seconds, replicas))
            duration = time.monotonic() - start_time
            is_complete = bool(status) and status["has_quorum"] and is_done(status)
            if len(samples) > 1 and duration >= (min_seconds if is_complete else timeout):
                break
            time.sleep(STATUS_INTERVAL_SECONDS)
        if not is_complete:
            print(self.run_client("status").stdout.decode()[:2000], file=sys.stderr)
        windows = [
            (first, next((s for s in samples if s.time >= first.time + PEAK_SECONDS), None))
            for first in samples
        ]
        shares = [compute_leader_share(start, end) for start, end in windows if end]
        first, last = samples[0], samples[-1]
        node_shares = sorted(compute_cpu_share(first, last, pid) for pid in process_ids)
        socket_counts = sorted(map(count_sockets, process_ids))
        print_row(
            name if is_complete else f"{name} (timed out)",
            f"{duration:.0f}",
            f"{compute_leader_share(first, last):.0%} / {max(shares, default=0):.0%}",
            f"{node_shares[len(node_shares) // 2]:.1%} / {node_shares[-1]:.0%}",
            max(map(count_sockets, last.replica_process_ids), default=0),
            f"{socket_counts[len(socket_counts) // 2]} / {socket_counts[-1]}",
            f"{(count_packets() - first_packet_count) / duration / len(process_ids):.0f}",
        )
        leader = max(last.replica_process_ids, key=lambda pid: compute_cpu_share(first, last, pid))
        return next(node for node, process in self.processes.items() if process.pid == leader)


def count_nodes(status: Any, state: str) -> int:
    return sum(node["state"] == state for node in status["nodes"])


def run_phases(cluster: Cluster, node_count: int, timeout: float) -> None:
    def is_healthy(status: Any) -> bool:
        return count_nodes(status, "up") == node_count and status["redundancy"] == "full"

    for node in range(node_count):
        cluster.start_node(node)
    cluster.run_client("activate").check_returncode()
    titles = ["Leader's CPU, mean / peak", "Node's CPU, median / greatest"]
    titles += ["Leader's sockets", "Node's sockets, median / most", "Packets/s per node"]
    print_header(["Phase", "Seconds", *titles])
    cluster.measure_phase("Start", 20, is_healthy, timeout)
    leader = cluster.measure_phase("Idle", 20, is_healthy, timeout)
    # The zone of the leader, so that its successor also has to learn the whole cluster's state.
    zone = list(range(leader % ZONE_COUNT, node_count, ZONE_COUNT))
    cluster.kill_nodes(zone)
    cluster.measure_phase(
        "A zone is down",
        ZONE_OUTAGE_SECONDS,
        lambda status: count_nodes(status, "down") == len(zone),
        timeout,
    )
    for node in zone:
        cluster.start_node(node)
    cluster.measure_phase("It restarts", 20, is_healthy, timeout)
    cluster.measure_phase("Idle again", RELEASE_SECONDS, is_healthy, timeout)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gyre", type=Path)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--timeout", type=float, default=300, help="of each phase, in seconds")
    parser.add_argument("init_arguments", nargs="*")
    options = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options.gyre.resolve(), Path(directory), options.port)
        try:
            cluster.create_bundle(options.nodes, options.init_arguments)
            run_phases(cluster, options.nodes, options.timeout)
        finally:
            cluster.kill_nodes(list(cluster.processes))


if __name__ == "__main__":
    main()
