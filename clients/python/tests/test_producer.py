import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from support import FaultProxy

import gyre
from gyre import Follow


def seal_events(client: gyre.Client) -> list[gyre.Event]:
    """Seals the open epoch and returns its events."""
    epoch = client.wait_for_epoch(client.seal_epoch()).epoch
    return [saved.event for saved in client.iter_events(epoch, epoch)]


def test_lost_receipts_cause_no_duplicates(client: gyre.Client, proxy: FaultProxy) -> None:
    events = [Follow(1, target) for target in range(500)]
    with gyre.Client(proxy.url) as proxied, proxied.create_producer(batch_bytes=1000) as producer:
        proxy.faults += [
            "truncate",
            (503, b'{"error":{"code":"outcome_unknown","message":""}}'),
            (429, b'{"error":{"code":"overloaded","message":""}}'),
            (502, b"<html>Bad Gateway</html>"),
        ]
        producer.send_all(events)
    assert seal_events(client) == events


@pytest.mark.parametrize("passed_reply_count", [0, 1])
def test_retried_seal_seals_one_epoch(
    client: gyre.Client, proxy: FaultProxy, passed_reply_count: int
) -> None:
    epoch = client.seal_epoch()
    with gyre.Client(proxy.url) as proxied:
        proxy.faults += ["none"] * passed_reply_count
        proxy.faults.append("truncate")
        assert proxied.seal_epoch() == epoch + 1
    assert client.seal_epoch() == epoch + 2


@pytest.mark.parametrize("name", ["..", "a/b?c#d %2E é+&"])
def test_new_producer_resumes_from_cursor(client: gyre.Client, name: str) -> None:
    with client.create_producer(name) as producer:
        assert producer.cursor is None
        producer.send_atomically([Follow(1, 2)], cursor="line 1 & é")
        producer.flush()
        producer.send(Follow(2, 3))
    with client.create_producer(name) as producer:
        assert producer.cursor == "line 1 & é"
        producer.send_atomically([], cursor="line 2")
    with client.create_producer(name) as producer:
        assert producer.cursor == "line 2"
    assert seal_events(client) == [Follow(1, 2), Follow(2, 3)]


def test_deleted_producer_fails_and_a_new_one_starts_again(
    client: gyre.Client, urls: list[str]
) -> None:
    def delete_producer(name: str) -> None:
        httpx.delete(f"{urls[0]}/v1/producers/{name}", trust_env=False).raise_for_status()

    deleted_producer = client.create_producer("deleted@0")
    deleted_producer.flush()
    delete_producer("deleted@0")
    with client.create_producer("deleted@0") as producer:
        delete_producer("unrelated@0")
        producer.send(Follow(1, 2))
    deleted_producer.send(Follow(3, 4))
    with pytest.raises(gyre.ApiError, match="producer_expired"):
        deleted_producer.flush()
    assert seal_events(client) == [Follow(1, 2)]


def test_exit_without_close_saves_queued_events(client: gyre.Client, urls: list[str]) -> None:
    script = f"import gyre; gyre.Client({urls}).create_producer().send(gyre.Follow(1, 2))"
    subprocess.run([sys.executable, "-c", script], check=True)
    assert seal_events(client) == [Follow(1, 2)]


def test_threads_share_a_producer(client: gyre.Client) -> None:
    def send_follows(source: int) -> None:
        for target in range(1000):
            producer.send(Follow(source, target))
        producer.flush()

    with client.create_producer(batch_bytes=10_000) as producer, ThreadPoolExecutor() as pool:
        list(pool.map(send_follows, range(4)))
    events = sorted(seal_events(client), key=lambda event: event.source)
    assert events == [Follow(source, target) for source in range(4) for target in range(1000)]


def test_second_writer_of_a_name_fails_permanently(client: gyre.Client) -> None:
    second = client.create_producer("shared")
    with client.create_producer("shared") as first:
        first.send(Follow(1, 2))
    second.send(Follow(3, 4))
    for call in (second.flush, lambda: second.send(Follow(5, 6)), second.close):
        with pytest.raises(gyre.ApiError, match="sequence_conflict"):
            call()
    assert seal_events(client) == [Follow(1, 2)]


def test_invalid_calls_queue_nothing(client: gyre.Client) -> None:
    with client.create_producer() as producer:
        with pytest.raises(ValueError, match="batch limit"):
            producer.send_atomically([gyre.Message(1, ["a" * 256] * 64)] * 2000)
        with pytest.raises(ValueError, match="cursor"):
            producer.send_atomically([Follow(1, 2)], cursor="a" * 1025)
        with pytest.raises(TypeError, match="event must be"):
            producer.send((1, 2))  # type: ignore[arg-type]
        assert producer.flush().event_count == 0
    with pytest.raises(ValueError, match="closed"):
        producer.send(Follow(1, 2))
    assert seal_events(client) == []


def test_second_writer_with_equal_events_fails(client: gyre.Client) -> None:
    second = client.create_producer("equal")
    with client.create_producer("equal") as first:
        first.send_atomically([], cursor="first")
    second.send_atomically([], cursor="second")
    with pytest.raises(gyre.ApiError, match="sequence_conflict"):
        second.close()
