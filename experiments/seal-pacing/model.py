"""Compares rules for sealing and admission in a queueing model of the rounds. See journal/seal-pacing.md.

Usage: model.py [LAYOUT...]. A machine has one processor and one link, and serves its oldest epoch first.
"""

import bisect
import heapq
import itertools
import math
import random
import sys
from collections import deque
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import astuple, dataclass, field, replace
from functools import partial

STANDARD_RATE = 1.5e6
REFERENCE_EVENT_COUNT = 255_000
INTERVAL, TICK, USUAL_LATENCY, COMMIT_TIME = 0.1, 0.02, 0.35, 0.07
MAX_EPOCHS_IN_FLIGHT = 16
MAX_PENDING_EVENTS = 90e6
MAX_SEND_RATE = 9e6


@dataclass(frozen=True)
class Layout:
    """All times are seconds. Those of an epoch are per machine, for REFERENCE_EVENT_COUNT events."""

    group_count: int
    round_count: int
    speeds: tuple[float, ...]
    fixed_time: float
    compute_time: float
    exponent: float
    link_time: float
    packet_delay: float


LAYOUTS = {
    "fifteen": Layout(
        1, 34, (1.0, 1.0, 1.0, 0.95, 0.9, 0.85, 0.77), 0.015, 0.066, 0.8, 0.046, 0.0035
    ),
    "pipeline": Layout(8, 5, (1.0, 0.9, 0.8), 0.008, 0.036, 0.9, 0.015, 0.004),
    "single": Layout(1, 4, (1.0,), 0.02, 0.1, 0.7, 0.0, 0.0),
}


@dataclass(frozen=True)
class Rule:
    """A depth of 0 is the rule of 0.4.0, and a max_pending_time of 0 its limit in bytes."""

    depth: int
    offset: float = USUAL_LATENCY
    max_pending_time: float = 0.0
    is_paced: bool = True
    carried_factor: float = 1.2


@dataclass
class Admission:
    """The rule of crates/gyre-log/src/partition/pending_time.rs."""

    max_time: float
    is_paced: bool
    carried_factor: float
    completions: deque[tuple[float, float]] = field(default_factory=deque)
    short_input_rate: float = 0.0
    medium_input_rate: float = 0.0
    long_input_rate: float = 0.0
    completion_rate: float = 0.0
    carried_rate: float = 0.0
    refused_at: float = -math.inf

    def record_completion(self, now: float, count: float) -> None:
        self.completions.append((now, count))
        self.completion_rate += count / 3

    def admit_events(
        self, now: float, count: float, pending_count: float, oldest_time: float
    ) -> bool:
        self.short_input_rate *= math.exp(-TICK / 0.2)
        self.medium_input_rate *= math.exp(-TICK / 3)
        self.long_input_rate *= math.exp(-TICK / 10)
        self.completion_rate *= math.exp(-TICK / 3)
        self.carried_rate *= math.exp(-TICK / 100)
        while self.completions and self.completions[0][0] < oldest_time:
            self.completions.popleft()
        age = max(now - oldest_time, TICK)
        throughput = sum(count for _, count in self.completions) / age
        is_late = age * pending_count > throughput * (0.77 * self.max_time) ** 2
        is_limited = age > 0.4 * self.max_time and (is_late or now < self.refused_at + 1)
        excess_count = pending_count - throughput * 0.77 * self.max_time
        is_excess = (
            self.short_input_rate > throughput - excess_count / (1.33 * self.max_time)
            if self.is_paced
            else excess_count > 0
        )
        if not is_limited and now > self.refused_at + 10 and self.completion_rate >= 0.87 * self.medium_input_rate:
            self.carried_rate = max(self.carried_rate, min(self.completion_rate, self.medium_input_rate))
        factor = min(self.carried_factor, 1.0) if now < self.refused_at + 1 else self.carried_factor
        input_rate = min(self.short_input_rate, self.medium_input_rate)
        if age < 0.77 * self.max_time:
            input_rate = min(input_rate, self.long_input_rate)
        if (
            is_limited
            and is_excess
            and input_rate
            > max(factor * self.carried_rate, 0.75 * self.completion_rate)
        ):
            self.refused_at = now
            return False
        self.short_input_rate += count / 0.2
        self.medium_input_rate += count / 3
        self.long_input_rate += count / 10
        return True


class Model:
    def __init__(self, layout: Layout, rule: Rule, seed: int) -> None:
        self.layout, self.rule, self.random = layout, rule, random.Random(seed)
        self.now, self.rate, self.stall = 0.0, 0.0, (0.0, 0.0)
        self.events: list[tuple[float, int, Callable[[], None]]] = []
        self.event_numbers = itertools.count()
        machine_count = layout.group_count * len(layout.speeds)
        self.queues: list[list[tuple[int, int]]] = [[] for _ in range(machine_count)]
        self.is_busy, self.link_times = [False] * machine_count, [0.0] * machine_count
        self.send_times: dict[tuple[int, int], list[float]] = {}
        self.arrival_times: dict[tuple[int, int], float] = {}
        # Each batch has its scheduled time, its time of acceptance and its number of events.
        self.epochs: list[list[tuple[float, float, float]]] = [[]]
        self.sizes: list[float] = []
        self.seal_times: list[float] = []
        self.complete_count, self.started_count, self.last_latency, self.pending_count = (
            0,
            0,
            0.0,
            0.0,
        )
        self.freshness: list[tuple[float, float, float]] = []
        self.admission = Admission(rule.max_pending_time, rule.is_paced, rule.carried_factor)

    def schedule_event(self, time: float, action: Callable[[], None]) -> None:
        heapq.heappush(self.events, (time, next(self.event_numbers), action))

    def start_round(self, epoch: int, index: int, send_time: float) -> None:
        layout = self.layout
        if index == layout.group_count * layout.round_count:
            return self.schedule_event(send_time + COMMIT_TIME / 2, self.complete_epoch)
        first_machine = index // layout.round_count * len(layout.speeds)
        for machine in range(first_machine, first_machine + len(layout.speeds)):
            delay = layout.packet_delay * max(self.random.lognormvariate(0, 0.5) for _ in range(2))
            arrival_time = max(send_time + delay, self.arrival_times.get((machine, index), 0.0))
            self.arrival_times[machine, index] = arrival_time
            self.schedule_event(arrival_time, partial(self.queue_task, machine, epoch, index))

    def queue_task(self, machine: int, epoch: int, index: int) -> None:
        heapq.heappush(self.queues[machine], (epoch, index))
        if not self.is_busy[machine]:
            self.run_task(machine)

    def run_task(self, machine: int) -> None:
        self.is_busy[machine] = bool(self.queues[machine])
        if not self.is_busy[machine]:
            return
        layout, (epoch, index) = self.layout, heapq.heappop(self.queues[machine])
        scale = (self.sizes[epoch] / REFERENCE_EVENT_COUNT) ** layout.exponent
        # Parsing, the log and other tenants take a share of the processor.
        speed = layout.speeds[machine % len(layout.speeds)] * (
            0.93 - 0.05 * self.rate / STANDARD_RATE
        )
        duration = (
            (layout.fixed_time + layout.compute_time * scale)
            / layout.round_count
            / speed
            * self.random.lognormvariate(-0.045, 0.3)
        )
        if self.random.random() < duration / 8:
            duration += 0.1
        end_time = (
            self.stall[1] if self.stall[0] <= self.now < self.stall[1] else self.now
        ) + duration
        self.link_times[machine] = (
            max(self.link_times[machine], end_time) + layout.link_time * scale / layout.round_count
        )
        times = self.send_times.setdefault((epoch, index), [])
        times.append(self.link_times[machine])
        if len(times) == len(layout.speeds):
            self.start_round(epoch, index + 1, max(self.send_times.pop((epoch, index))))
        self.schedule_event(end_time, lambda: self.run_task(machine))

    def complete_epoch(self) -> None:
        epoch = self.complete_count
        self.complete_count += 1
        self.last_latency = self.now - self.seal_times[epoch]
        self.pending_count -= self.sizes[epoch]
        self.admission.record_completion(self.now, self.sizes[epoch])
        self.freshness += [(time, self.now - time, count) for time, _, count in self.epochs[epoch]]

    def is_seal_held(self) -> bool:
        times, rule = self.seal_times[self.complete_count :], self.rule
        if len(times) >= MAX_EPOCHS_IN_FLIGHT * (self.layout.group_count if rule.depth else 1):
            return True
        if not times or max(self.last_latency, times[-1] - times[0]) <= USUAL_LATENCY:
            return False
        if not rule.depth:
            return (
                min(self.last_latency, times[-1] - times[0]) > USUAL_LATENCY
                and len(times) >= 2 * self.layout.group_count
            )
        return (
            self.now - times[-1]
            < (max(self.last_latency, self.now - times[0]) - rule.offset) / rule.depth
        )

    def run_load(
        self, get_rate: Callable[[float], float], pause: tuple[float, float], duration: float
    ) -> float:
        """Returns the number of refused events."""
        unsent: deque[tuple[float, float]] = deque()
        refused_count = 0.0
        for tick in range(round((duration + 40) / TICK)):
            while self.events and self.events[0][0] <= tick * TICK:
                self.now, _, action = heapq.heappop(self.events)
                action()
            self.now = tick * TICK
            if self.now >= duration and self.pending_count < 1:
                break
            self.rate = get_rate(self.now) * STANDARD_RATE * (self.now < duration)
            unsent.append((self.now, self.rate * TICK))
            batches: list[tuple[float, float]] = []
            while (
                unsent
                and not pause[0] <= self.now < pause[1]
                and sum(count for _, count in batches) < MAX_SEND_RATE * TICK
            ):
                batches.append(unsent.popleft())
            event_count = sum(count for _, count in batches)
            oldest_time = self.seal_times[self.complete_count - 1] if self.complete_count else 0.0
            is_admitted = self.pending_count < MAX_PENDING_EVENTS and (
                not self.rule.max_pending_time
                or self.admission.admit_events(
                    self.now, event_count, self.pending_count, oldest_time
                )
            )
            if is_admitted:
                self.epochs[-1] += [(time, self.now, count) for time, count in batches]
                self.pending_count += event_count
            else:
                refused_count += event_count
            if (
                not self.seal_times or self.now - self.seal_times[-1] > INTERVAL - TICK / 2
            ) and not self.is_seal_held():
                self.seal_times.append(self.now)
                self.sizes.append(sum(count for _, _, count in self.epochs[-1]))
                self.epochs.append([])
            while self.started_count < min(
                len(self.sizes), self.complete_count + MAX_EPOCHS_IN_FLIGHT
            ):
                self.start_round(self.started_count, 0, self.now + COMMIT_TIME / 2)
                self.started_count += 1
        return refused_count

    def compute_quantile(self, fraction: float) -> float:
        samples = sorted((value, count) for _, value, count in self.freshness)
        sums = list(itertools.accumulate(count for _, count in samples))
        return samples[bisect.bisect_left(sums, fraction * sums[-1])][0]


def run_case(case: tuple[str, Rule, str]) -> str:
    """A trial is `pause`, `stall`, a multiple of the standard rate, or several that start at 0, 30 and 43 s."""
    layout_name, rule, trial = case
    model, fault, duration = Model(LAYOUTS[layout_name], rule, 1), (30.0, 34.0), 70.0
    rates = [1.0] if trial in ("pause", "stall") else [float(rate) for rate in trial.split(">")]
    if trial == "stall":
        model.stall = fault
    refused_count = model.run_load(
        lambda time: rates[0] if time < 30 else rates[1] if time < 43 and len(rates) == 3 else rates[-1],
        fault if trial == "pause" else (0.0, 0.0),
        duration,
    )
    if trial in ("pause", "stall"):
        usual = max(value for time, value, _ in model.freshness if 5 < time < 28)
        late_times = [
            fault[1],
            *(
                time
                for time, value, _ in model.freshness
                if time > fault[1] and value > 1.2 * usual
            ),
            math.inf,
        ]
        recovery_time = (
            next(
                time for time, next_time in itertools.pairwise(late_times) if next_time - time >= 5
            )
            - fault[1]
        )
        return f"{recovery_time:.0f} s, {refused_count / 1e6:.1f}M refused"
    interval = 1000 * duration / sum(time < duration for time in model.seal_times)
    refusals = (
        f", {sum(model.sizes) / duration / 1e6:.2f}M/s, {refused_count / 1e6:.0f}M refused"
        if refused_count
        else ""
    )
    return f"{model.compute_quantile(0.5):.2f}/{model.compute_quantile(0.99):.2f} s, {interval:.0f} ms{refusals}"


def print_table(layout_name: str, rules: list[Rule], trials: list[str]) -> None:
    with ProcessPoolExecutor(6) as pool:
        cells = pool.map(run_case, itertools.product([layout_name], rules, trials))
        print(f"| {layout_name} | {' | '.join(trials)} |")
        for rule in rules:
            print(f"| {astuple(rule)} | {' | '.join(next(cells) for _ in trials)} |", flush=True)


if __name__ == "__main__":
    for name in sys.argv[1:] or LAYOUTS:
        group_count = LAYOUTS[name].group_count
        depths = [group_count + 1, 2 * group_count + 1, 3 * group_count + 1]
        print_table(
            name,
            [Rule(0), Rule(depths[0], 0.0), *map(Rule, depths)],
            ["0.01", "1", "2", "3", "pause", "stall"],
        )
        rule = (
            Rule(depths[1], max_pending_time=3.0)
            if LAYOUTS[name].packet_delay
            else Rule(depths[0], 0.0, 3.0)
        )
        rules = [
            replace(rule, is_paced=False),
            replace(rule, carried_factor=0.0),
            replace(rule, carried_factor=1.1),
            rule,
        ]
        print_table(name, rules, ["1>2", "3", "1>3", "2>3", "6", "pause", "stall"])
