"""Streaming replies that continue on another node after a failure."""

from collections.abc import Generator
from itertools import islice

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
from gyre.events import Event
from gyre.results import Estimate, SavedEvent, Summary

# A node that can confirm its progress sends a heartbeat every second.
SILENCE_TIMEOUT = 5.0

_estimate_decoder = msgspec.json.Decoder(Estimate, strict=False)
_event_decoder = msgspec.json.Decoder(Event, strict=False)


class _Position(msgspec.Struct):
    epoch: int
    partition: int
    offset: int


def stream_results(
    transport: Transport, next_epoch: int, parameters: Parameters
) -> Generator[Summary | Estimate, None, None]:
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
                    summary = decode_json(value, Summary)
                    next_epoch = summary.epoch + 1
                    attempts.record_progress()
                    yield summary
                elif field == b"data" and event_type == b"provisional":
                    yield _estimate_decoder.decode(value)
                elif field == b"data" and event_type == b"error":
                    raise decode_error(value, response.status_code)
            raise TransientError("the node closed the subscription")


def stream_events(
    transport: Transport, parameters: Parameters
) -> Generator[SavedEvent, None, None]:
    """Yields the saved events that `parameters` select, which must include `to_epoch`."""
    attempts = Attempts(transport)
    parameters = dict(parameters)
    # A retry starts at the last event's epoch and skips the events already yielded from it.
    yielded_count = 0
    while True:
        with attempts.catch_failure(), attempts.open("events", parameters) as response:
            for line in islice(iter_lines(response), yielded_count, None):
                position = decode_json(line, _Position)
                if position.epoch != parameters["from_epoch"]:
                    parameters["from_epoch"], yielded_count = position.epoch, 0
                yielded_count += 1
                attempts.record_progress()
                event = _event_decoder.decode(line)
                yield SavedEvent(position.epoch, position.partition, position.offset, event)
            return
