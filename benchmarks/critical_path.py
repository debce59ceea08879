"""Follows an epoch backward from its announcement, through the last batch of each hop."""

import bisect
import statistics
from collections import Counter
from dataclasses import dataclass, field

from trace_file import LINK_HOP, Arrival, Span, Trace, WorkerKey, WorkerTrace


@dataclass
class CriticalPath:
    epoch: int
    seal_time: int
    last_worker: WorkerKey
    durations: Counter[str] = field(default_factory=Counter)
    node_durations: Counter[int] = field(default_factory=Counter)

    def add_part(self, part: str, node: int, duration: int) -> None:
        self.durations[part] += duration
        self.node_durations[node] += duration

    def add_wait(self, trace: Trace, key: WorkerKey, start_time: int, end_time: int) -> None:
        """Divides a time in which the worker `key` does not advance the epoch."""
        worker = trace.workers[key]
        step_time = 0
        for step, duration in list_overlaps(worker.steps, start_time, end_time):
            self.add_part(f"Waiting for another epoch's {step.name}", key[0], duration)
            step_time += duration
        write_time, poll_time = (
            sum(duration for _, duration in list_overlaps(spans, start_time, end_time))
            for spans in (worker.writes, worker.polls)
        )
        self.add_part("Waiting for other socket writes", key[0], write_time)
        self.add_part("The rest of the polls", key[0], poll_time - step_time - write_time)
        self.add_part("Waking the worker", key[0], end_time - start_time - poll_time)


def list_overlaps(spans: list[Span], start_time: int, end_time: int) -> list[tuple[Span, int]]:
    """Returns each of the ordered `spans` that overlaps the interval, with the shared time."""
    first = bisect.bisect(spans, start_time, key=lambda span: span.end_time)
    end = bisect.bisect_left(spans, end_time, key=lambda span: span.start_time)
    return [
        (span, min(span.end_time, end_time) - max(span.start_time, start_time))
        for span in spans[first:end]
    ]


def find_last_arrival(worker: WorkerTrace, step: Span) -> Arrival | None:
    """Returns the last batch that `step` needed. Of two instances of a sender, the first counts."""
    first_arrivals: dict[tuple[int, int], Arrival] = {}
    for arrival in worker.epoch_arrivals[step.epoch]:
        is_needed = arrival.hop == step.hop and (
            step.hop == LINK_HOP or arrival.round == step.round
        )
        if is_needed and arrival.time <= step.start_time:
            first_arrivals.setdefault((arrival.sender[1], arrival.round), arrival)
    return max(first_arrivals.values(), default=None)


def find_sending_step(steps: list[Span], arrival: Arrival) -> int | None:
    """Returns the index of the step that created the batch of `arrival`."""

    def is_source(step: Span) -> bool:
        if arrival.hop == LINK_HOP:
            return (step.kind, step.hop) == ("encode", LINK_HOP) and step.end_time <= arrival.time
        expected = ("decode", arrival.hop - 1) if arrival.hop else ("encode", 0)
        return (step.kind, step.hop) == expected and step.round == arrival.round

    return max((index for index, step in enumerate(steps) if is_source(step)), default=None)


def add_transfer(path: CriticalPath, trace: Trace, node: int, arrival: Arrival, time: int) -> None:
    """Divides the time from the creation of a batch for `node`, at `time`, until its `arrival`."""
    sender_node, writes = arrival.sender[0], trace.workers[arrival.sender].writes
    if sender_node == node:
        path.add_part("A batch within a machine", node, arrival.time - time)
        return
    spans = (span for span, _ in list_overlaps(writes, time, arrival.time))
    write_time = next((span.start_time for span in spans if span.name == str(node)), time)
    path.add_part("From a batch's creation to its write", sender_node, write_time - time)
    for endpoint in (sender_node, node):
        path.add_part("From the write to the arrival", endpoint, (arrival.time - write_time) // 2)


def trace_critical_path(trace: Trace, epoch: int) -> CriticalPath | None:
    """Returns the path of `epoch`, or `None` if the trace does not cover all of it."""
    finishes = [
        (steps[-1].end_time, key)
        for key, worker in trace.workers.items()
        if key[1] == 0 and (steps := worker.epoch_steps[epoch]) and steps[-1].kind == "retire"
    ]
    if not finishes or not trace.completion_times[epoch]:
        return None
    finish_time, key = min(finishes)
    path = CriticalPath(epoch, trace.seal_times[epoch], key)
    completion_time = round(statistics.median(trace.completion_times[epoch].values()))
    path.durations["Committing and announcing the summary"] = completion_time - finish_time
    index: int | None = len(trace.workers[key].epoch_steps[epoch]) - 1
    while index is not None:
        worker = trace.workers[key]
        steps = worker.epoch_steps[epoch]
        step = steps[index]
        path.add_part(f"The epoch's own {step.name}", key[0], step.duration)
        previous_time = steps[index - 1].end_time if index else worker.input_times.get(epoch, 0)
        arrival = find_last_arrival(worker, step) if step.kind == "decode" else None
        if arrival and (arrival.time > previous_time or not index):
            path.add_wait(trace, key, arrival.time, step.start_time)
            steps = (
                trace.workers[arrival.sender].epoch_steps[epoch]
                if arrival.sender in trace.workers
                else []
            )
            if (index := find_sending_step(steps, arrival)) is not None:
                add_transfer(path, trace, key[0], arrival, steps[index].end_time)
                key = arrival.sender
        elif not previous_time:
            break
        else:
            path.add_wait(trace, key, previous_time, step.start_time)
            if not index:
                path.durations["From the seal to the input"] = previous_time - path.seal_time
                return path
            index -= 1
    return None
