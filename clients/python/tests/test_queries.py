from collections.abc import Iterable
from itertools import islice

import pytest
from support import FaultProxy

import gyre
from gyre import AddSeed, Follow, Message, Topic, Unfollow

MAX_ID = 2**64 - 1
FOLLOWERS = range(100, 12_100)
UNUSUAL_TOPIC = 'a\u2028b\x85\n"data:'


@pytest.fixture(scope="module", autouse=True)
def load_epochs(urls: list[str]) -> None:
    """Epochs 1 and 2 are the worked example of docs/results.md. Epoch 3 needs several pages."""
    epochs: list[Iterable[gyre.Event]] = [
        [Follow(1, 2), Follow(2, 3), Follow(3, 1), Follow(1, 3), Follow(4, 5), AddSeed(1)],
        [Unfollow(1, 3), Follow(3, 4), Message(5, ["rust", "café", "rust"]), Message(9, ["rust"])],
        [*(Follow(source, MAX_ID) for source in FOLLOWERS), Message(MAX_ID, [UNUSUAL_TOPIC])],
    ]
    with gyre.Client(urls) as client, client.create_producer() as producer:
        for events in epochs:
            producer.send_all(events)
            receipt = producer.flush()
            assert client.seal_epoch(receipt.epoch) == receipt.epoch
            client.wait_for_epoch(receipt)


def test_results_match_worked_example(client: gyre.Client) -> None:
    snapshot = client.get_snapshot(2)
    assert snapshot.summary.digests == gyre.Digests(
        "70fa18ce40874260", "c1b1e89380170b15", "1ae46076ee194e19"
    )
    assert snapshot.get_account(5) == gyre.Account(5, 1579796, 1579796 / 19009493, 1, 5, 1, 0)
    assert snapshot.get_community(5) == gyre.Community(1, 5, [Topic("café", 1), Topic("rust", 1)])
    assert snapshot.get_seeds() == [1]
    assert sorted(client.get_snapshot(1).iter_following(1)) == [2, 3]
    assert client.get_snapshot(client.get_snapshot().summary.sealed_at).epoch == 3
    assert client.get_estimates() == []


def test_large_results_are_paged(client: gyre.Client) -> None:
    snapshot = client.get_snapshot()
    members = [*FOLLOWERS, MAX_ID]
    assert sorted(snapshot.iter_followers(MAX_ID)) == list(FOLLOWERS)
    assert sorted(snapshot.iter_members(MAX_ID)) == members
    assert [row.account for row in snapshot.get_accounts(members)] == members
    assert list(snapshot.iter_communities(min_size=6)) == [gyre.CommunitySize(100, len(members))]


def test_exports_keep_ids_and_topics_exact(client: gyre.Client) -> None:
    snapshot = client.get_snapshot()
    accounts = snapshot.export_accounts()
    assert accounts["account"].tolist() == [1, 2, 3, 4, 5, *FOLLOWERS, MAX_ID]
    assert accounts["rank_units"].tolist()[:5] == [6052919, 5144953, 4373210, 1858615, 1579796]
    assert accounts["rank"].sum() == pytest.approx(1)
    assert snapshot.export_edges()["target"].tolist().count(MAX_ID) == len(FOLLOWERS)
    assert snapshot.export_trending().to_numpy().tolist() == [
        [1, "café", 1],
        [1, "rust", 1],
        [9, "rust", 1],
        [100, UNUSUAL_TOPIC, 1],
    ]


def test_export_adds_degrees_on_request(client: gyre.Client) -> None:
    accounts = client.get_snapshot().export_accounts(degrees=True)
    rows = accounts[["account", "in_degree", "out_degree"]].to_numpy().tolist()
    assert rows[-1] == [MAX_ID, len(FOLLOWERS), 0]


def test_empty_exports_keep_their_columns(client: gyre.Client) -> None:
    snapshot = client.get_snapshot(0)
    frames = [snapshot.export_accounts(), snapshot.export_trending(), snapshot.export_edges()]
    assert [frame.shape for frame in frames] == [(0, 4), (0, 3), (0, 2)]


def test_subscription_adds_named_rows(client: gyre.Client) -> None:
    summaries = list(islice(client.subscribe(1, accounts=[5], communities=[MAX_ID]), 3))
    assert [summary.accounts[0].community for summary in summaries] == [4, 1, 1]
    assert summaries[2].communities[0].trending == [Topic(UNUSUAL_TOPIC, 1)]
    assert next(client.subscribe()).epoch == 3


def test_events_are_filtered_by_account(client: gyre.Client) -> None:
    assert [(saved.epoch, saved.event) for saved in client.iter_events(account=4)] == [
        (1, Follow(4, 5)),
        (2, Follow(3, 4)),
    ]


def test_account_search_skips_heartbeats(proxy: FaultProxy) -> None:
    event = b'{"epoch":1,"partition":0,"offset":0,"type":"follow","source":"4","target":"5"}'
    with gyre.Client(proxy.url) as client:
        proxy.faults.append((200, b"\n\n" + event + b'\n\n{"end":true}\n'))
        assert [saved.event for saved in client.iter_events(0, 3, account=4)] == [Follow(4, 5)]


def test_incomplete_epoch_raises(client: gyre.Client) -> None:
    with pytest.raises(gyre.ApiError, match="epoch_not_complete"):
        list(client.iter_events(0, 4))
    with pytest.raises(gyre.ApiError, match="epoch_not_complete"):
        client.get_snapshot(4)
    with pytest.raises(TimeoutError, match="epoch 4"):
        client.wait_for_epoch(4, timeout=0.1)


def test_interrupted_downloads_are_complete(client: gyre.Client, proxy: FaultProxy) -> None:
    with gyre.Client(proxy.url) as proxied_client:
        snapshot = proxied_client.get_snapshot()
        proxy.faults += ["truncate", (200, b'{"account":"1","community":"1","rank_units":1}\n')]
        assert snapshot.export_accounts().equals(client.get_snapshot().export_accounts())
        proxy.faults += ["truncate", "truncate"]
        assert list(proxied_client.iter_events(to_epoch=3)) == list(client.iter_events())


def test_truncated_edges_that_end_regularly_are_repeated(proxy: FaultProxy) -> None:
    with gyre.Client(proxy.url) as client:
        snapshot = client.get_snapshot()
        proxy.faults.append((200, b"1 2\n"))
        assert len(snapshot.export_edges()) == snapshot.summary.edge_count > 1


def test_truncated_events_that_end_regularly_are_resumed(proxy: FaultProxy) -> None:
    with gyre.Client(proxy.url) as client:
        expected_events = list(client.iter_events(from_epoch=0, to_epoch=3))
        events = client.iter_events(from_epoch=0, to_epoch=3)
        proxy.faults.append((200, b""))
        assert list(events) == expected_events != []


def test_query_waits_for_mocked_rebuild(proxy: FaultProxy) -> None:
    with gyre.Client(proxy.url, retry_timeout=0) as client:
        snapshot = client.get_snapshot(1)
        proxy.faults += [(202, b'{"status":"rebuilding"}')] * 3
        assert snapshot.get_account(1).rank_units == 12572804


def test_overloaded_reads_are_retried(client: gyre.Client, proxy: FaultProxy) -> None:
    refusals = [(429, b'{"error":{"code":"overloaded","message":"queries are behind"}}')] * 2
    with gyre.Client(proxy.url) as proxied_client:
        snapshot = proxied_client.get_snapshot(1)
        proxy.faults += refusals
        assert snapshot.get_account(1).rank_units == 12572804
        proxy.faults += refusals
        edges = sorted(snapshot.export_edges().to_numpy().tolist())
        assert edges == [[1, 2], [1, 3], [2, 3], [3, 1], [4, 5]]
        proxy.faults += refusals
        assert list(proxied_client.iter_events(to_epoch=3)) == list(client.iter_events())
    proxy.faults += refusals[:1]
    with (
        gyre.Client(proxy.url, retry_timeout=0) as proxied_client,
        pytest.raises(gyre.UnavailableError, match="queries are behind"),
    ):
        proxied_client.get_snapshot(1)


def test_rank_and_path_start_at_any_accounts(client: gyre.Client) -> None:
    snapshot = client.get_snapshot(3)
    rows = snapshot.compute_rank([5], iterations=2, units_per_seed=1000)
    assert rows == [
        gyre.RankedAccount(5, 1361, 1),
        gyre.RankedAccount(4, 850, 2),
        gyre.RankedAccount(3, 361, 3),
    ]
    rows = snapshot.compute_rank([100], direction="forward", limit=2, order_by="rank_units")
    assert rows == [gyre.RankedAccount(100, 2**18, 1), gyre.RankedAccount(MAX_ID, 222822, 0)]
    assert snapshot.find_path(1, 5) == [1, 3, 4, 5]
    assert snapshot.find_path(1, 5, direction="forward") == [1, 2, 3, 4, 5]
    assert snapshot.find_path(100, 101) is None
    assert snapshot.find_path(100, 101, max_degree=len(FOLLOWERS)) == [100, MAX_ID, 101]
    with pytest.raises(gyre.ApiError, match="max_hops must be between 0 and 100, got 101"):
        snapshot.find_path(1, 5, max_hops=101)
