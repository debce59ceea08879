"""A job with its own events and results."""

from datetime import date
from decimal import Decimal
from enum import Enum
from pathlib import Path
from uuid import UUID

import pytest
from support import GYRE_BINARY, run_cluster

import gyre

JOB_BINARY = GYRE_BINARY.with_name("faulty-job")


class Color(Enum):
    RED = "red"


@pytest.mark.skipif(not JOB_BINARY.exists(), reason="needs cargo build -p gyre-job-tests")
def test_events_and_results_of_a_user_defined_job(tmp_path: Path) -> None:
    rows = sorted((f"a/{index} é", index) for index in range(12_000))
    with run_cluster(tmp_path, 100, JOB_BINARY) as urls, gyre.Client(urls) as client:
        with client.create_producer() as producer:
            producer.send_all({"type": "set", "key": key, "value": value} for key, value in rows)
            producer.send({"type": "count", "key": 2**64 - 1, "limit": 3})
            receipt = producer.flush()
        values = client.get_result("values", receipt)
        assert list(values.iter_rows()) == rows
        assert [values.get_values(key) for key in ("a/7 é", "..")] == [[7], []]
        assert [values.get_values(key) for key in ("", "null", '"a/7 é"')] == [[], [], []]
        assert client.get_result("counters").get_values(2**64 - 1) == [3]
        assert list(client.get_result("values", 0).iter_rows()) == []
        with client.create_producer() as producer:
            producer.send_atomically({"type": "set", "key": key, "value": -1} for key, _ in rows)
            feed = client.subscribe_changes(producer.flush().epoch, results="values")
        mirror = dict(rows)
        for row in next(feed).changes:
            if isinstance(row, gyre.ResultAdded):
                mirror[row.key] = row.value
            else:
                assert isinstance(row, gyre.ResultRemoved)
                assert mirror.pop(row.key) == row.value
        assert mirror == {key: -1 for key, _ in rows}
        with pytest.raises(gyre.ApiError, match="counters"):
            client.get_result("other").get_values(1)


@pytest.mark.skipif(not JOB_BINARY.exists(), reason="needs cargo build -p gyre-job-tests")
def test_key_that_encodes_as_a_string_finds_its_values(tmp_path: Path) -> None:
    keys = [UUID(int=7), date(2026, 1, 31), Decimal("1.50"), Color.RED, b"\xff\xfe"]
    with run_cluster(tmp_path, 100, JOB_BINARY) as urls, gyre.Client(urls) as client:
        with client.create_producer() as producer:
            producer.send_all({"type": "set", "key": key, "value": 1} for key in keys)
            values = client.get_result("values", producer.flush())
        assert [values.get_values(key) for key in keys] == [[1]] * len(keys)
