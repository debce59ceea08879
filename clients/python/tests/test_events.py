from typing import Any

import numpy as np
import pytest

import gyre


@pytest.mark.parametrize("account", [-1, 2**64, 1.0, "1", None])
def test_invalid_id_is_rejected(account: Any) -> None:
    with pytest.raises((TypeError, ValueError), match="target must be"):
        gyre.Follow(1, account)


@pytest.mark.parametrize("topics", ["rust", [""], ["é" * 129], ["a"] * 65, [1]])
def test_invalid_topics_are_rejected(topics: Any) -> None:
    with pytest.raises((TypeError, ValueError), match="topic"):
        gyre.Message(1, topics)


def test_numpy_id_is_converted_exactly() -> None:
    account: Any = np.uint64(2**64 - 1)
    source = gyre.AddSeed(account).source
    assert (type(source), source) == (int, 2**64 - 1)
