from collections.abc import Iterator
from pathlib import Path

import pytest
from support import FaultProxy, run_cluster

import gyre


@pytest.fixture(autouse=True)
def clear_environment(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("GYRE_URL", "GYRE_TOKEN", "GYRE_CA"):
        monkeypatch.delenv(name, raising=False)


@pytest.fixture(scope="module")
def urls(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[str]]:
    """A module's shared cluster, whose epochs are sealed only on request."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), interval_ms=0) as urls:
        yield urls


@pytest.fixture
def timed_urls(tmp_path: Path) -> Iterator[list[str]]:
    """A test's own cluster, whose epochs are sealed on a timer."""
    with run_cluster(tmp_path, interval_ms=100) as urls:
        yield urls


@pytest.fixture
def client(urls: list[str]) -> Iterator[gyre.Client]:
    with gyre.Client(urls) as client:
        yield client


@pytest.fixture
def proxy(urls: list[str]) -> Iterator[FaultProxy]:
    with FaultProxy(urls[0]) as proxy:
        yield proxy
        assert proxy.faults == []
