"""The idempotent batching producer."""

import atexit
import threading
from collections.abc import Iterable
from typing import Self

import msgspec

from gyre._transport import Transport, encode_path_segment
from gyre.events import Event, JsonEvent
from gyre.results import Receipt

MAX_BATCH_BYTES = 16 * 2**20
MAX_CURSOR_BYTES = 1024
MAX_NAME_BYTES = 256

_encoder = msgspec.json.Encoder()


class _Position(msgspec.Struct):
    next_sequence: int
    cursor: str | None


class _NamedPosition(_Position):
    name: str


class Producer:
    """Saves events in order and exactly once. `Client.create_producer` creates it.

    A thread sends one batch at a time, and the events that arrive meanwhile form the next batch.
    An event is saved only once `flush` or `close` has returned. After an error, every later call
    raises that error; a new producer with the same name continues from the saved `cursor`.
    """

    name: str
    cursor: str | None
    """The cursor of the last saved batch, from this process or an earlier one."""

    def __init__(self, transport: Transport, name: str | None, batch_bytes: int) -> None:
        if name is not None and not 1 <= len(name.encode()) <= MAX_NAME_BYTES:
            raise ValueError(f"name must have 1 to {MAX_NAME_BYTES} bytes, got {name!r}")
        if not 1 <= batch_bytes <= MAX_BATCH_BYTES:
            raise ValueError(f"batch_bytes must be 1 to {MAX_BATCH_BYTES}, got {batch_bytes}")
        position: _Position
        if name is None:
            position = transport.request("producers", _NamedPosition, body=b"")
            name = position.name
        else:
            position = transport.request(f"producers/{encode_path_segment(name)}", _Position)
        self.name = name
        self.cursor = position.cursor
        self._transport = transport
        self._batch_bytes = batch_bytes
        self._next_sequence = position.next_sequence

        self._condition = threading.Condition()
        self._buffer = bytearray()
        self._buffered_cursor = position.cursor
        # These count calls of `_enqueue`: all of them, and those whose batch is acknowledged.
        self._enqueued_count = 0
        self._saved_count = 0
        self._receipt: Receipt | None = None
        self._error: Exception | None = None
        self._is_closed = False
        self._thread = threading.Thread(
            target=self._send_batches, name="gyre-producer", daemon=True
        )
        self._thread.start()
        atexit.register(self.close)

    def send(self, event: Event | JsonEvent) -> None:
        """Queues `event`. Blocks while a full batch is waiting."""
        self._enqueue(_encode_event(event), None)

    def send_all(self, events: Iterable[Event | JsonEvent]) -> None:
        """Queues any number of `events`, in as many batches as they need."""
        lines = bytearray()
        for event in events:
            line = _encode_event(event)
            if lines and len(lines) + len(line) > self._batch_bytes:
                self._enqueue(lines, None)
                lines.clear()
            lines += line
        if lines:
            self._enqueue(lines, None)

    def send_atomically(
        self, events: Iterable[Event | JsonEvent], cursor: str | None = None
    ) -> None:
        """Queues up to 16 MiB of `events`, which are saved together with `cursor` or not at all."""
        if cursor is not None and (byte_count := len(cursor.encode())) > MAX_CURSOR_BYTES:
            raise ValueError(f"cursor must have at most {MAX_CURSOR_BYTES} bytes, got {byte_count}")
        lines = bytearray()
        for event in events:
            lines += _encode_event(event)
            if len(lines) > MAX_BATCH_BYTES:
                raise ValueError(f"events exceed the batch limit of {MAX_BATCH_BYTES} bytes")
        self._enqueue(lines, cursor)

    def flush(self) -> Receipt:
        """Waits until all queued events are saved, and returns the receipt of the last batch.

        Its epoch reflects all of this producer's events. If nothing was ever queued, an empty
        batch is saved to obtain a receipt.
        """
        with self._condition:
            if self._enqueued_count == 0:
                self._enqueue(b"", None)
            expected_count = self._enqueued_count
            self._condition.wait_for(lambda: self._error or self._saved_count >= expected_count)
            self._raise_error()
            assert self._receipt is not None
            return self._receipt

    def close(self) -> None:
        """Waits until all queued events are saved, and stops the thread."""
        atexit.unregister(self.close)
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()
        self._thread.join()
        self._raise_error()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _raise_error(self) -> None:
        if self._error is not None:
            raise self._error

    def _enqueue(self, lines: bytes | bytearray, cursor: str | None) -> None:
        with self._condition:
            while (
                self._buffer
                and len(self._buffer) + len(lines) > self._batch_bytes
                and self._error is None
            ):
                self._condition.wait()
            self._raise_error()
            if self._is_closed:
                raise ValueError(f"producer {self.name!r} is closed")
            if not self._buffer:
                self._condition.notify_all()
            self._buffer += lines
            if cursor is not None:
                self._buffered_cursor = cursor
            self._enqueued_count += 1

    def _send_batches(self) -> None:
        try:
            while self._send_next_batch():
                pass
        except Exception as error:
            with self._condition:
                self._error = error
                self._condition.notify_all()

    def _send_next_batch(self) -> bool:
        """Returns `False` once the producer is closed and nothing is queued."""
        with self._condition:
            while self._saved_count == self._enqueued_count:
                if self._is_closed:
                    return False
                self._condition.wait()
            body, cursor, count = bytes(self._buffer), self._buffered_cursor, self._enqueued_count
            self._buffer.clear()
            self._condition.notify_all()
        # Every retry repeats this sequence and body, so the cluster applies the batch once.
        receipt = self._transport.request(
            "events",
            Receipt,
            {"producer": self.name, "sequence": self._next_sequence, "cursor": cursor},
            body=body,
            content_type="application/x-ndjson",
        )
        with self._condition:
            self._next_sequence += 1
            self._receipt, self.cursor, self._saved_count = receipt, cursor, count
            self._condition.notify_all()
        return True


def _encode_event(event: Event | JsonEvent) -> bytes:
    if not isinstance(event, Event | dict):
        raise TypeError(
            f"event must be a gyre.Event, such as gyre.Follow, or a dict, got {event!r}"
        )
    return _encoder.encode(event) + b"\n"
