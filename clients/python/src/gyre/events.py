"""Input events. They validate themselves, because one invalid event would fail a whole batch."""

import operator
from collections.abc import Sequence
from typing import Any

from msgspec import Struct

MAX_TOPIC_BYTES = 256
MAX_TOPIC_COUNT = 64


def validate_id(name: str, value: int) -> int:
    """Returns `value`, which may be a NumPy integer, as an `int` in the range of an account id."""
    try:
        account = operator.index(value)
    except TypeError:
        raise TypeError(f"{name} must be an integer, got {value!r}") from None
    if not 0 <= account < 2**64:
        raise ValueError(f"{name} must be an unsigned 64-bit integer, got {value}")
    return account


class _AccountEvent(Struct, tag_field="type"):
    source: int

    def __post_init__(self) -> None:
        self.source = validate_id("source", self.source)


class _EdgeEvent(_AccountEvent):
    target: int

    def __post_init__(self) -> None:
        self.source = validate_id("source", self.source)
        self.target = validate_id("target", self.target)


class Follow(_EdgeEvent, tag="follow"):
    """Adds the edge from `source` to `target`."""


class Unfollow(_EdgeEvent, tag="unfollow"):
    """Removes the edge from `source` to `target`."""


class AddSeed(_AccountEvent, tag="add_seed"):
    """Makes `source` a seed of the rank. It needs the admin token."""


class RemoveSeed(_AccountEvent, tag="remove_seed"):
    """Removes `source` from the seeds. It needs the admin token."""


class DeleteAccount(_AccountEvent, tag="delete_account"):
    """Removes all edges of `source`, and removes it from the seeds. It needs the admin token."""


class Message(_AccountEvent, tag="message"):
    """A message by `source` with up to 64 `topics` of 1 to 256 bytes each."""

    topics: Sequence[str]

    def __post_init__(self) -> None:
        super().__post_init__()
        if isinstance(self.topics, str):
            raise TypeError(f"topics must be a sequence of strings, got the string {self.topics!r}")
        self.topics = tuple(self.topics)
        if len(self.topics) > MAX_TOPIC_COUNT:
            raise ValueError(
                f"topics must have at most {MAX_TOPIC_COUNT} entries, got {len(self.topics)}"
            )
        for topic in self.topics:
            if not isinstance(topic, str):
                raise TypeError(f"a topic must be a string, got {topic!r}")
            if not 1 <= (byte_count := len(topic.encode())) <= MAX_TOPIC_BYTES:
                raise ValueError(
                    f"a topic must have 1 to {MAX_TOPIC_BYTES} bytes, got {byte_count}"
                )


Event = Follow | Unfollow | Message | AddSeed | RemoveSeed | DeleteAccount

JsonEvent = dict[str, Any]
"""An event of a user-defined job. Only the cluster validates it."""
