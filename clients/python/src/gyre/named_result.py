"""Queries on a result that a job has published under a name."""

from collections.abc import Iterator
from typing import Any

import msgspec

from gyre._transport import Transport, encode_path_segment


class NamedResult:
    """One result of a user-defined job, as of one complete epoch. Keys and values are JSON data."""

    def __init__(self, transport: Transport, name: str, epoch: int) -> None:
        self.name = name
        self.epoch = epoch
        self._transport = transport
        self._path = f"epochs/{epoch}/results/{encode_path_segment(name)}"

    def __repr__(self) -> str:
        return f"<NamedResult {self.name!r} of epoch {self.epoch}>"

    def get_values(self, key: object) -> list[Any]:
        """Returns the values of `key` in ascending order, and none for an absent key."""
        text = msgspec.json.encode(key).decode()
        # UUIDs, dates and other types also encode as JSON strings, as they do in an event.
        if text.startswith('"'):
            string = msgspec.json.decode(text, type=str)
            if self._is_literal_key(string):
                text = string
        # A path segment cannot be empty.
        path = f"{self._path}/{encode_path_segment(text or '-')}"
        return list(self._transport.iter_pages(path, "values", None if text else {"key_text": ""}))

    def _is_literal_key(self, key: str) -> bool:
        """Returns whether the node reads `key` as that string. An optional key is read as JSON."""
        if not key.lstrip().startswith(("null", '"')):
            return True
        path = f"{self._path}/{encode_path_segment(key)}"
        parsed_key = self._transport.request(path, dict[str, Any], {"limit": 1})["key"]
        return bool(parsed_key == key)

    def iter_rows(self) -> Iterator[tuple[Any, Any]]:
        """Yields every key and value, in ascending order."""
        for row in self._transport.iter_pages(self._path, "rows"):
            yield row["key"], row["value"]
