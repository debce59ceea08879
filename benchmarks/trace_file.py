"""Reads the traces of a cluster's nodes onto one clock. All times are in microseconds."""

import gzip
import statistics
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

LINK_HOP = 255
CLOCK_ITERATION_COUNT = 200

WorkerKey = tuple[int, int]
"""A node's id and a worker's index."""


class Span(NamedTuple):
    start_time: int
    duration: int
    kind: str
    name: str
    epoch: int = -1
    round: int = -1
    hop: int = 0

    @property
    def end_time(self) -> int:
        return self.start_time + self.duration


class Arrival(NamedTuple):
    time: int
    round: int
    hop: int
    sender: WorkerKey
    byte_count: int


@dataclass
class WorkerTrace:
    """The events of one instance, each list in the order of time."""

    steps: list[Span] = field(default_factory=list)
    polls: list[Span] = field(default_factory=list)
    writes: list[Span] = field(default_factory=list)
    epoch_steps: dict[int, list[Span]] = field(default_factory=lambda: defaultdict(list))
    epoch_arrivals: dict[int, list[Arrival]] = field(default_factory=lambda: defaultdict(list))
    input_times: dict[int, int] = field(default_factory=dict)


@dataclass
class Trace:
    workers: dict[WorkerKey, WorkerTrace] = field(default_factory=lambda: defaultdict(WorkerTrace))
    seal_times: dict[int, int] = field(default_factory=dict)
    completion_times: dict[int, dict[int, int]] = field(default_factory=lambda: defaultdict(dict))
    cut_times: dict[int, dict[int, int]] = field(default_factory=lambda: defaultdict(dict))
    """When each node heard of each epoch's seal, and so ended the epoch in its partitions."""
    log_polls: dict[int, list[Span]] = field(default_factory=lambda: defaultdict(list))
    start_time: float = 0
    end_time: float = 0

    def list_peers(self, key: WorkerKey, epoch: int) -> list[WorkerKey]:
        """Returns `key`, and the instance of each other worker whose batches it got most often."""
        senders = [arrival.sender for arrival in self.workers[key].epoch_arrivals[epoch]]
        by_index = {sender[1]: sender for sender in sorted(set(senders), key=senders.count)}
        return [key, *(sender for sender in by_index.values() if sender in self.workers)]


def parse_lines(lines: dict[int, list[list[str]]], offsets: dict[int, int]) -> Trace:
    """Returns the trace of each node's `lines`, whose clock is ahead by its entry in `offsets`."""
    trace = Trace()
    for node, node_lines in lines.items():
        for start, duration, kind, *fields in node_lines:
            time, values = int(start) - offsets.get(node, 0), fields[:7]
            if kind == "seal":
                trace.seal_times[int(values[0])] = time
                continue
            if kind == "complete":
                trace.completion_times[int(values[0])][node] = time
                continue
            if kind == "sealed":
                trace.cut_times[int(values[0])][node] = time
                continue
            if kind == "log_poll":
                name = "sync" if values[0] == "1" else "other"
                trace.log_polls[node].append(Span(time, int(duration), kind, name))
                continue
            worker = trace.workers[node, int(values[0])]
            if kind == "arrival":
                _, epoch, index, hop, sender, sender_node, byte_count = map(int, values)
                arrival = Arrival(time, index, hop, (sender_node, sender), byte_count)
                worker.epoch_arrivals[epoch].append(arrival)
            elif kind == "input":
                worker.input_times[int(values[1])] = time
            elif kind == "poll":
                worker.polls.append(Span(time, int(duration), kind, kind))
            elif kind == "write":
                worker.writes.append(Span(time, int(duration), kind, values[1]))
            else:
                name = " ".join(fields[4:]) or kind
                step = Span(time, int(duration), kind, name, *map(int, values[1:4]))
                worker.steps.append(step)
                worker.epoch_steps[step.epoch].append(step)
    trace.start_time = statistics.median(int(it[0][0]) for it in lines.values())
    trace.end_time = statistics.median(int(it[-1][0]) for it in lines.values())
    return trace


def estimate_offsets(trace: Trace) -> dict[int, int]:
    """Returns each node's clock offset, if the fastest packets are equally fast both ways.

    Nodes that exchange no batches are aligned by their announcements, to within a few milliseconds.
    """
    send_times = {
        (key, step.epoch, step.round): step.end_time
        for key, worker in trace.workers.items()
        for step in worker.steps
        if step.kind == "encode" and step.hop == 0
    }
    min_delays: dict[tuple[int, int], int] = {}
    for (node, _), worker in trace.workers.items():
        for epoch, arrivals in worker.epoch_arrivals.items():
            for arrival in arrivals:
                send_time = send_times.get((arrival.sender, epoch, arrival.round))
                if send_time and arrival.hop == 0:
                    pair, delay = (arrival.sender[0], node), arrival.time - send_time
                    min_delays[pair] = min(min_delays.get(pair, delay), delay)
    node_count = max(map(len, trace.completion_times.values()), default=0)
    differences: dict[int, list[float]] = defaultdict(list)
    for times in trace.completion_times.values():
        if len(times) == node_count:
            for node, time in times.items():
                differences[node].append(time - statistics.median(times.values()))
    offsets = {node: sorted(values)[len(values) // 4] for node, values in differences.items()}
    for _ in range(CLOCK_ITERATION_COUNT):
        for (sender, receiver), delay in min_delays.items():
            if (receiver, sender) in min_delays and {sender, receiver} <= offsets.keys():
                difference = (delay - min_delays[receiver, sender]) / 2
                correction = (difference - offsets[receiver] + offsets[sender]) / 20
                offsets[receiver] += correction
                offsets[sender] -= correction
    return {node: round(offset) for node, offset in offsets.items()}


def read_traces(paths: list[Path]) -> Trace:
    """Reads files that are named after their nodes. The last line of each may be cut off."""
    lines = {}
    for path in paths:
        with gzip.open(path, "rt") as file:
            if node_lines := [line.split() for line in file if line.endswith("\n")]:
                lines[int(path.name.partition(".")[0])] = node_lines
    return parse_lines(lines, estimate_offsets(parse_lines(lines, {})))
