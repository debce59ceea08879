"""Converts exports to data frames. Only this module needs pandas."""

from array import array
from collections.abc import Iterator

import httpx
import msgspec

from gyre._transport import TransientError, iter_lines
from gyre.results import Topic

try:
    import numpy as np
    import pandas as pd
except ImportError as error:
    raise ImportError("exports need pandas; install gyre-client[pandas]") from error


class _Row(msgspec.Struct):
    account: int | None = None
    community: int = 0
    rank_units: int = 0
    in_degree: int | None = None
    out_degree: int | None = None
    trending: list[Topic] = []
    end: bool = False


def _iter_rows(response: httpx.Response) -> Iterator[_Row]:
    for row in map(msgspec.json.Decoder(_Row, strict=False).decode, iter_lines(response)):
        if row.end:
            return
        yield row
    raise TransientError("the export lacks its last line")


def _create_frame(values: "array[int]", columns: list[str]) -> pd.DataFrame:
    """Interprets `values` as rows of uint64, because an inferred float64 would round ids."""
    rows = np.frombuffer(values, dtype=np.uint64).reshape(-1, len(columns))
    return pd.DataFrame(rows, columns=columns)


def read_accounts(response: httpx.Response, total_rank_units: int, degrees: bool) -> pd.DataFrame:
    values = array("Q")
    for row in _iter_rows(response):
        if row.account is not None:
            values.extend((row.account, row.community, row.rank_units))
            if degrees:
                if row.in_degree is None or row.out_degree is None:
                    raise ValueError("degrees=True needs a cluster of release 0.4.0 or later")
                values.extend((row.in_degree, row.out_degree))
    degree_columns = ["in_degree", "out_degree"] if degrees else []
    frame = _create_frame(values, ["account", "community", "rank_units", *degree_columns])
    frame["rank"] = frame["rank_units"] / max(total_rank_units, 1)
    return frame.sort_values("account", ignore_index=True)


def read_trending(response: httpx.Response) -> pd.DataFrame:
    values, topics = array("Q"), []
    for row in _iter_rows(response):
        for topic in row.trending:
            values.extend((row.community, topic.count))
            topics.append(topic.topic)
    frame = _create_frame(values, ["community", "count"])
    frame.insert(1, "topic", pd.Series(topics, dtype=str))
    return frame.sort_values("community", kind="stable", ignore_index=True)


def read_edges(response: httpx.Response) -> pd.DataFrame:
    values = array("Q")
    for line in iter_lines(response):
        if line == b"# end":
            return _create_frame(values, ["source", "target"])
        values.extend(map(int, line.split()))
    raise TransientError("the export lacks its last line")
