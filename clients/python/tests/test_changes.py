"""The change feed."""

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
