"""Views."""

import pytest
from support import FaultProxy

import gyre


def test_view_lists_its_groups_and_changes_until_it_is_dropped(client: gyre.Client) -> None:
    largest_id = 2**64 - 1
    epoch = client.apply_view("followed", "in_degree > 0", max_degree_sum=5)
    assert client.list_views() == [gyre.ViewDefinition("followed", "in_degree > 0", 2, 5)]
    with client.create_producer() as producer:
        producer.send_all([gyre.Follow(1, 2), gyre.Follow(2, largest_id), gyre.Message(2, ["a"])])
        producer.flush()
        client.seal_epoch(epoch)
        producer.send_all([gyre.Follow(3, 4), gyre.Follow(4, 3)])
        producer.flush()
        client.seal_epoch()
    view = client.wait_for_epoch(epoch).get_view("followed")
    assert (view.overflow, list(view.iter_groups())) == (False, [gyre.Group(2, 2, 1, 1, 0)])
    assert view.get_group(largest_id).trending == [gyre.TopicAuthors("a", 1)]
    assert list(view.iter_members(2)) == [2, largest_id]
    assert client.wait_for_epoch(epoch + 1).get_view("followed").overflow

    feed = client.subscribe_changes(epoch, results="views")
    assert next(feed).changes == [gyre.GroupChange(2, 2, 1, 1, 0, "followed")]
    assert next(feed).changes == [
        gyre.ViewOverflow("followed", overflow=True),
        gyre.GroupChange(2, 0, 0, 0, 0, "followed"),
    ]
    snapshot = client.wait_for_epoch(client.seal_epoch(client.drop_view("followed")))
    with pytest.raises(gyre.ApiError, match="not defined"):
        snapshot.get_view("followed")
    with pytest.raises(gyre.ApiError, match="position 11"):
        client.apply_view("halves", "in_degree / 2 > 1")


def test_each_attempt_to_change_a_view_has_a_new_fence(proxy: FaultProxy) -> None:
    stale_fence_reply = (200, b'{"fence":"999999"}')
    with gyre.Client([proxy.url]) as client:
        proxy.faults.append(stale_fence_reply)
        client.apply_view("fenced", "in_degree > 0")
        assert "fenced" in [view.name for view in client.list_views()]
        proxy.faults += ["none", stale_fence_reply]
        client.drop_view("fenced")
        assert "fenced" not in [view.name for view in client.list_views()]


def test_deletion_succeeds_if_its_first_reply_is_lost(proxy: FaultProxy) -> None:
    with gyre.Client([proxy.url]) as client:
        epoch = client.apply_view("lost", "in_degree > 0")
        # The list of views and the fence precede the deletion.
        proxy.faults += ["none", "none", "truncate"]
        assert client.drop_view("lost") == epoch
        with pytest.raises(gyre.ApiError, match="not defined"):
            client.drop_view("lost")
