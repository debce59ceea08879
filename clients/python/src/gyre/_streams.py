"""Streaming replies that continue on another node after a failure."""

from collections.abc import Generator
from datetime import datetime
from itertools import islice
from typing import TypeVar

import httpx
import msgspec

from gyre._transport import (
    Attempts,
    Parameters,
    TransientError,
    Transport,
    decode_error,
    decode_json,
    iter_lines,
)
from gyre.changes import Change, EpochChanges
from gyre.events import Event
from gyre.results import Estimate, SavedEvent, Summary

# A node that can confirm its progress sends a heartbeat every second.
SILENCE_TIMEOUT = 5.0

_change_decoder = msgspec.json.Decoder(Change, strict=False)
_estimate_decoder = msgspec.json.Decoder(Estimate, strict=False)
_event_decoder = msgspec.json.Decoder(Event, strict=False)


class _Position(msgspec.Struct):
    epoch: int
    partition: int
    offset: int


class _ChangeEvent(msgspec.Struct):
    epoch: int
    sealed_at: datetime
    # The node omits changes that are too large for an event.
    changes: list[Change] | None = None


_Complete = TypeVar("_Complete", Summary, _ChangeEvent)


def stream_results(
    transport: Transport, next_epoch: int, parameters: Parameters, summary_type: type[_Complete]
) -> Generator[_Complete | Estimate, None, None]:
    """Yields the summary of every epoch from `next_epoch` on, and any requested estimates."""
    attempts = Attempts(transport)
    while True:
        resumed_parameters = {**parameters, "from_epoch": next_epoch}
        with (
            attempts.catch_failure(),
            attempts.open("subscribe", resumed_parameters, timeout=SILENCE_TIMEOUT) as response,
        ):
            event_type = b""
            for line in iter_lines(response):
                field, _, value = line.partition(b":")
                if field == b"event":
                    event_type = value.strip()
                elif line.startswith(b":"):
                    attempts.record_progress()
                elif field == b"data" and event_type == b"complete":
                    summary = decode_json(value, summary_type)
                    next_epoch = summary.epoch + 1
                    attempts.record_progress()
                    yield summary
                elif field == b"data" and event_type == b"provisional":
                    yield _estimate_decoder.decode(value)
                elif field == b"data" and event_type == b"error":
                    raise decode_error(value, response.status_code)
            raise TransientError("the node closed the subscription")


def stream_changes(
    transport: Transport, next_epoch: int, selection: Parameters
) -> Generator[EpochChanges, None, None]:
    """Yields the `selection` of the changes of every epoch from `next_epoch` on."""
    parameters = {**selection, "changes": True}
    for event in stream_results(transport, next_epoch, parameters, _ChangeEvent):
        assert isinstance(event, _ChangeEvent)
        changes = event.changes
        if changes is None:
            changes = download_changes(transport, event.epoch, selection)
        yield EpochChanges(event.epoch, event.sealed_at, changes)


def download_changes(transport: Transport, epoch: int, selection: Parameters) -> list[Change]:
    """Returns the `selection` of the changes of `epoch`."""
    return transport.download(f"epochs/{epoch}/changes", _read_changes, selection)


def _iter_until_end_line(response: httpx.Response, subject: str) -> Generator[bytes, None, None]:
    for line in iter_lines(response):
        if line == b'{"end":true}':
            return
        # An empty line is a heartbeat.
        if line:
            yield line
    raise TransientError(f"the {subject} lack their last line")


def _read_changes(response: httpx.Response) -> list[Change]:
    return [_change_decoder.decode(line) for line in _iter_until_end_line(response, "changes")]


def stream_events(
    transport: Transport, parameters: Parameters
) -> Generator[SavedEvent, None, None]:
    """Yields the saved events that `parameters` select, or none if their `to_epoch` is `None`."""
    if parameters["to_epoch"] is None:
        return
    attempts = Attempts(transport)
    parameters = {**parameters, "end_line": "true"}
    # A retry starts at the last event's epoch and skips the events already yielded from it.
    yielded_count = 0
    while True:
        with attempts.catch_failure(), attempts.open("events", parameters) as response:
            for line in islice(_iter_until_end_line(response, "events"), yielded_count, None):
                position = decode_json(line, _Position)
                if position.epoch != parameters["from_epoch"]:
                    parameters["from_epoch"], yielded_count = position.epoch, 0
                yielded_count += 1
                attempts.record_progress()
                event = _event_decoder.decode(line)
                yield SavedEvent(position.epoch, position.partition, position.offset, event)
            return
