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
        text = key if isinstance(key, str) else msgspec.json.encode(key).decode()
        path = f"{self._path}/{encode_path_segment(text)}"
        return list(self._transport.iter_pages(path, "values"))

    def iter_rows(self) -> Iterator[tuple[Any, Any]]:
        """Yields every key and value, in ascending order."""
        for row in self._transport.iter_pages(self._path, "rows"):
            yield row["key"], row["value"]
