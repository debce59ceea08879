"""The idempotent batching producer."""

import secrets
from collections.abc import Iterable
from typing import Self

import msgspec

from gyre._sender import Sender
from gyre._transport import Transport, encode_path_segment
from gyre.events import Event, JsonEvent
from gyre.results import Receipt

MAX_BATCH_BYTES = 16 * 2**20
MAX_CURSOR_BYTES = 1024
MAX_NAME_BYTES = 256

_encoder = msgspec.json.Encoder()


class _Position(msgspec.Struct, kw_only=True):
    next_sequence: int
    cursor: str | None
    generation: int = 0


class _NamedPosition(_Position):
    name: str


class Producer:
    """Saves events in order and exactly once. `Client.create_producer` creates it.

    A thread sends one batch at a time, and the events that arrive meanwhile form the next batch.
    An event is saved only once `flush` or `close` has returned. After an error, every later call
    raises that error; a new producer with the same name continues from the saved `cursor`.
    A producer works only in the process that created it.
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
            path = f"producers/{encode_path_segment(name)}"
            position = transport.request(path, _Position)
            # Until a deleted name is created again, other deletions change its generation.
            if position.generation > 0 and position.next_sequence == 0:
                position = transport.request(path, _Position, method="PUT")
        self.name = name
        self.cursor = position.cursor
        # An interrupt in another thread can leave a lock of a shared connection pool held.
        self._transport = transport.create_copy()
        self._batch_bytes = batch_bytes
        self._next_sequence = position.next_sequence
        self._generation = position.generation
        # Unlike `random`, this differs between processes that have set the same seed.
        self._writer_id = 1 + secrets.randbelow(2**32 - 1)
        self._receipt: Receipt | None = None
        self._sender = Sender(name, batch_bytes, self._save_batch, self._transport.close)

    def send(self, event: Event | JsonEvent) -> None:
        """Queues `event`. Blocks while a full batch is waiting."""
        self._sender.enqueue(_encode_event(event), None)

    def send_all(self, events: Iterable[Event | JsonEvent]) -> None:
        """Queues any number of `events`, in as many batches as they need."""
        lines = bytearray()
        for event in events:
            line = _encode_event(event)
            if lines and len(lines) + len(line) > self._batch_bytes:
                self._sender.enqueue(bytes(lines), None)
                lines.clear()
            lines += line
        if lines:
            self._sender.enqueue(bytes(lines), None)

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
        self._sender.enqueue(bytes(lines), cursor)

    def flush(self) -> Receipt:
        """Waits until all queued events are saved, and returns the receipt of the last batch.

        Its epoch reflects all of this producer's events. If nothing was ever queued, an empty
        batch is saved to obtain a receipt.
        """
        self._sender.flush()
        while self._receipt is None:
            self._sender.enqueue(b"", None)
            self._sender.flush()
        return self._receipt

    def close(self) -> None:
        """Waits until all queued events are saved, and stops the thread."""
        self._sender.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _save_batch(self, body: bytes, cursor: str | None) -> None:
        cursor = self.cursor if cursor is None else cursor
        # Every retry repeats this sequence and body, so the cluster applies the batch once.
        receipt = self._transport.request(
            "events",
            Receipt,
            {
                "producer": self.name,
                "generation": self._generation,
                "sequence": self._next_sequence,
                "cursor": cursor,
                "writer_id": self._writer_id,
            },
            body=body,
            content_type="application/x-ndjson",
        )
        self._next_sequence += 1
        self._receipt, self.cursor = receipt, cursor


def _encode_event(event: Event | JsonEvent) -> bytes:
    if not isinstance(event, Event | dict):
        raise TypeError(
            f"event must be a gyre.Event, such as gyre.Follow, or a dict, got {event!r}"
        )
    return _encoder.encode(event) + b"\n"
