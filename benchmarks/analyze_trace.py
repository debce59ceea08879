#!/usr/bin/env python3
"""Shows where the time of an epoch goes, from the traces of all nodes over the same few seconds.

Start each node with `--trace-pipe PIPE`, after `mkfifo PIPE`. Then run
`timeout 5 cat PIPE | gzip > ID.gz` on all machines at once, where ID is the node's id.
"""

import argparse
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from critical_path import CriticalPath, trace_critical_path
from trace_file import LINK_HOP, Trace, read_traces

# The microseconds per epoch or second below which the tables omit a part.
MIN_PART_TIME = 500


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(fraction * len(ordered)), len(ordered) - 1)] if ordered else float("nan")


def print_rows(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Prints a Markdown table, in which floats are microseconds that are shown as milliseconds."""
    print(f"\n| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for row in rows:
        cells = (f"{cell / 1000:.2f}" if isinstance(cell, float) else str(cell) for cell in row)
        print(f"| {' | '.join(cells)} |")


def print_critical_paths(trace: Trace, paths: list[CriticalPath]) -> None:
    """Prints the parts of the mean path and of the slowest tenth, and the nodes that delay them."""
    slowest = sorted(paths, key=lambda path: -path.durations.total())[: len(paths) // 10 + 1]

    def get_means(part: str) -> list[float]:
        return [statistics.fmean(it.durations[part] for it in group) for group in (paths, slowest)]

    parts = sum((path.durations for path in paths), Counter[str]())
    rows = [
        [part, *get_means(part)]
        for part, total in parts.most_common()
        if total >= MIN_PART_TIME * len(paths)
    ]
    totals = [statistics.fmean(it.durations.total() for it in group) for group in (paths, slowest)]
    header = [f"The critical path of {len(paths)} epochs, ms", "Mean", "Slowest tenth"]
    print_rows(header, [*rows, ["**From the seal to the announcement**", *totals]])
    node_times = sum((path.node_durations for path in paths), Counter[int]())
    span_seconds = (trace.end_time - trace.start_time) / 1e6
    node_rows = []
    for node in sorted({node for node, _ in trace.workers}):
        workers = [worker for key, worker in trace.workers.items() if key[0] == node]
        busy_time = sum(span.duration for worker in workers for span in worker.polls)
        write_count = sum(len(worker.writes) for worker in workers)
        busy_percent = round(busy_time / 1e4 / span_seconds / len(workers))
        path_time = node_times[node] / len(paths)
        node_rows.append([node, path_time, busy_percent, round(write_count / span_seconds)])
    print_rows(["Node", "On the path, ms", "Workers busy, %", "Their writes/s"], node_rows)


def print_rounds(trace: Trace, paths: list[CriticalPath]) -> None:
    """Prints when the machines of the first copy to finish had sent each round."""
    quantiles: dict[int, list[list[float]]] = defaultdict(list)
    for path in paths:
        send_times: dict[int, dict[int, int]] = defaultdict(dict)
        work_times: dict[int, Counter[tuple[int, int]]] = defaultdict(Counter)
        byte_counts = Counter[int]()
        for key in trace.list_peers(path.last_worker, path.epoch):
            worker = trace.workers[key]
            for step in worker.epoch_steps[path.epoch]:
                work_times[step.round][key] += step.duration
                if step.kind == "encode" and step.hop != LINK_HOP:
                    times = send_times[step.round]
                    times[key[0]] = max(times.get(key[0], 0), step.end_time - path.seal_time)
            for arrival in worker.epoch_arrivals[path.epoch]:
                byte_counts[arrival.round] += arrival.byte_count
        for index, times in send_times.items():
            works = work_times[index].values()
            quantiles[index].append(
                [get_quantile(times.values(), fraction) for fraction in (0.5, 0.85, 1)]
                + [statistics.fmean(works), max(works), byte_counts[index]]
            )
    rows = (
        [index, len(samples), *(statistics.fmean(column) for column in zip(*samples, strict=True))]
        for index, samples in sorted(quantiles.items())
    )
    header = ["Round", "Epochs", "Half of the machines, ms from the seal", "90%", "The last"]
    print_rows([*header, "Mean work", "Greatest work", "kB"], rows)


def print_log(trace: Trace) -> None:
    """Prints when each node heard of the seals and had their input, and its log's polls."""
    rows = []
    for node, polls in sorted(trace.log_polls.items()):
        inputs = [worker.input_times for key, worker in trace.workers.items() if key[0] == node]
        cut_delays, input_delays = [], []
        for epoch, seal_time in trace.seal_times.items():
            if node in trace.cut_times[epoch]:
                cut_delays.append(trace.cut_times[epoch][node] - seal_time)
            if inputs and all(epoch in times for times in inputs):
                input_delays.append(max(times[epoch] for times in inputs) - seal_time)
        syncs = [poll.duration for poll in polls if poll.name == "sync"]
        others = [poll.duration for poll in polls if poll.name != "sync"]
        busy_percent = round(100 * sum(syncs + others) / (trace.end_time - trace.start_time))
        quantiles = [
            float(get_quantile(times, fraction))
            for times in (cut_delays, input_delays, syncs)
            for fraction in (0.5, 0.99)
        ]
        rows.append([node, *quantiles, float(max(others, default=0)), busy_percent])
    header = ["Node", "Heard of the seal, ms", "p99", "Had the input", "p99", "A log sync", "p99"]
    print_rows([*header, "Longest other poll", "Log busy, %"], rows)


def print_operators(trace: Trace) -> None:
    """Prints each operator's time per worker and second, and its longest runs."""
    durations: dict[str, list[int]] = defaultdict(list)
    for worker in trace.workers.values():
        for step in worker.steps:
            durations[step.name].append(step.duration)
        durations["(whole polls)"] += (span.duration for span in worker.polls)
        durations["(socket writes)"] += (span.duration for span in worker.writes)
    worker_seconds = len(trace.workers) * (trace.end_time - trace.start_time) / 1e6
    rows = (
        [name, sum(times) / worker_seconds, round(len(times) / worker_seconds)]
        + [float(get_quantile(times, fraction)) for fraction in (0.5, 0.99, 1)]
        for name, times in sorted(durations.items(), key=lambda entry: -sum(entry[1]))
        if sum(times) >= MIN_PART_TIME * worker_seconds
    )
    print_rows(["Work", "ms per worker and second", "Runs", "Median", "p99", "Longest"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="ID.gz")
    trace = read_traces(parser.parse_args().paths)
    paths = [path for epoch in trace.seal_times if (path := trace_critical_path(trace, epoch))]
    if not paths:
        raise SystemExit("the traces cover no epoch from its seal to its announcement")
    interval = (trace.end_time - trace.start_time) / 1000 / len(trace.seal_times)
    print(f"An epoch is sealed every {interval:.0f} ms.")
    print_critical_paths(trace, paths)
    print_rounds(trace, paths)
    print_log(trace)
    print_operators(trace)


if __name__ == "__main__":
    main()
