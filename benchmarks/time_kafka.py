#!/usr/bin/env python3
"""Measures the rate, latency, CPU time and memory of `gyre kafka` on Linux.

    benchmarks/time_kafka.py target/release/gyre --rate 1500000 --partitions 48 --bridges 3

It starts its own cluster and synthetic brokers, and prints a Markdown table. The latency lasts from
a record's arrival in Kafka until a poll finds it saved, so it includes one poll.
"""

import argparse
import contextlib
import http.client
import json
import multiprocessing
import os
import socket
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from support import print_header, print_row, run_server
from synthetic_kafka import TOPIC, Topic, run_broker

STARTUP_SECONDS = 3
WARMUP_SECONDS = 3
PRODUCER_LINGER_SECONDS = 0.01
CURSOR_POLL_SECONDS = 0.001
SAMPLED_PARTITION_COUNT = 3


def get_json(api: http.client.HTTPConnection, path: str) -> Any:
    api.request("GET", path)
    return json.load(api.getresponse())


def get_next_offset(producer: Any) -> int:
    return int(json.loads(producer["cursor"] or "{}").get("next_offset", 0))


def count_saved_events(api: http.client.HTTPConnection) -> int:
    return sum(map(get_next_offset, get_json(api, "/v1/producers?prefix=kafka:")["producers"]))


def read_cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    return sum(int(row[13]) + int(row[14]) for row in fields) / os.sysconf("SC_CLK_TCK")


def read_peak_mebibytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def sample_latencies(api: http.client.HTTPConnection, topic: Topic, seconds: float) -> list[float]:
    """Returns the latency of each record batch of the first partitions, in milliseconds."""
    latencies, end_time = [], time.monotonic() + seconds
    batch_counts: dict[int, int] = {}
    while time.monotonic() < end_time:
        for partition in range(SAMPLED_PARTITION_COUNT):
            producer = get_json(api, f"/v1/producers/kafka:{TOPIC}@{partition}")
            now, count = time.monotonic(), get_next_offset(producer) // topic.records_per_batch
            for index in range(batch_counts.get(partition, count), count):
                latencies.append(1000 * (now - topic.get_append_time(partition, index)))
            batch_counts[partition] = count
        time.sleep(CURSOR_POLL_SECONDS)
    return latencies


def start_brokers(stack: contextlib.ExitStack, args: argparse.Namespace) -> Topic:
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(args.brokers)]
    ports = [listener.getsockname()[1] for listener in listeners]
    partition_rate = args.rate / args.partitions
    record_count = max(1, round(partition_rate * PRODUCER_LINGER_SECONDS))
    topic = Topic(ports, args.partitions, record_count, record_count / partition_rate, args.gzip)
    print(f"A record batch has {record_count} records in {len(topic.batches[0])} bytes.\n")
    topic.start_time = time.monotonic() + STARTUP_SECONDS
    for listener in listeners:
        broker = multiprocessing.Process(target=run_broker, args=(topic, listener))
        broker.start()
        stack.callback(broker.terminate)
    return topic


def start_bridges(stack: contextlib.ExitStack, args: argparse.Namespace, topic: Topic) -> list[int]:
    command = [args.bridge_binary or args.binary, "kafka", "--topic", TOPIC]
    command += ["--brokers", f"127.0.0.1:{topic.ports[0]}", "--url", f"127.0.0.1:{args.port}"]
    # Every partition repeats the same keys.
    command.append("--ignore-keys")
    pids = []
    for index in range(args.bridges):
        options = ["--shard", f"{index}/{args.bridges}"] if args.bridges > 1 else []
        bridge = stack.enter_context(subprocess.Popen(command + options, stdout=subprocess.DEVNULL))
        stack.callback(bridge.terminate)
        pids.append(bridge.pid)
    return pids


def measure_bridges(args: argparse.Namespace, topic: Topic, pids: list[int]) -> None:
    api = http.client.HTTPConnection("127.0.0.1", args.port)
    start_count, start_cpu_seconds = count_saved_events(api), read_cpu_seconds(pids)
    start_time, start_request_count = time.monotonic(), topic.metadata_request_count.value
    percentiles = statistics.quantiles(sample_latencies(api, topic, args.seconds), n=100)
    event_count = count_saved_events(api) - start_count
    request_count = topic.metadata_request_count.value - start_request_count
    elapsed_seconds = time.monotonic() - start_time
    cells = {
        "Events/s": f"{event_count / elapsed_seconds:,.0f}",
        "p50": f"{percentiles[49]:.0f} ms",
        "p99": f"{percentiles[98]:.0f} ms",
        "Metadata requests/s": f"{request_count / elapsed_seconds:.0f}",
        "CPU/event": f"{1e6 * (read_cpu_seconds(pids) - start_cpu_seconds) / event_count:.2f} µs",
        "Peak memory": f"{max(map(read_peak_mebibytes, pids))} MiB",
        "Load average": f"{os.getloadavg()[0]:.0f}",
    }
    print_header(list(cells))
    print_row(*cells.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--bridge-binary", help="another build to run as the bridge")
    parser.add_argument("--rate", type=int, default=1_500_000, help="records per second")
    parser.add_argument("--partitions", type=int, default=48)
    parser.add_argument("--brokers", type=int, default=3)
    parser.add_argument("--bridges", type=int, default=1)
    parser.add_argument("--gzip", action="store_true")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--port", type=int, default=7400)
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        command = [args.binary, "up", "--data-dir", f"{directory}/data", "--port", str(args.port)]
        stack.enter_context(run_server(command, Path(directory, "log"), "Ready at"))
        topic = start_brokers(stack, args)
        pids = start_bridges(stack, args, topic)
        time.sleep(STARTUP_SECONDS + WARMUP_SECONDS)
        measure_bridges(args, topic, pids)


if __name__ == "__main__":
    main()
