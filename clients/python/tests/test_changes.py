"""The change feed."""

from pathlib import Path

import httpx
from support import run_cluster

import gyre


def test_subscription_has_small_and_large_changes(client: gyre.Client) -> None:
    feed = client.subscribe_changes(1, results=["communities", "rank"], min_rank_change=2**22)
    with client.create_producer() as producer:
        producer.send_all([gyre.Follow(2**64 - 1, 1), gyre.AddSeed(1), gyre.Message(1, ["a"])])
        producer.flush()
        client.seal_epoch()
        producer.send_all(gyre.Follow(source, 1) for source in range(2, 60_002))
        producer.flush()
        client.seal_epoch()
    expected = {
        gyre.AccountAdded(1),
        gyre.AccountAdded(2**64 - 1),
        gyre.MembershipChange(2**64 - 1, 2**64 - 1, 1),
        gyre.RankChange(1, 0, 2**22),
        gyre.Rescale(2**22),
    }
    assert set(next(feed).changes) == expected
    assert len(set(next(feed).changes)) == 120_000
    topics = [gyre.Topic("a", 1)]
    assert client.get_changes(1, results="trending") == [gyre.TrendingChange(1, topics)]


def test_subscription_starts_after_the_only_retained_epoch(tmp_path: Path) -> None:
    with run_cluster(tmp_path, interval_ms=0) as urls, gyre.Client(urls) as client:
        epoch = client.wait_for_epoch(client.seal_epoch()).epoch
        url = f"{urls[0]}/v1/prune?before_epoch={epoch}"
        httpx.post(url, timeout=60, trust_env=False).raise_for_status()
        feed = client.subscribe_changes()
        assert client.seal_epoch() == next(feed).epoch == epoch + 1
