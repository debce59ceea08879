"""The nodes of a client: the given ones, and the members that the cluster reports."""

import time
from collections.abc import Sequence

import msgspec

# The seconds between two requests for the status, and more per node, because the status grows.
MIN_REFRESH_INTERVAL = 3.0
REFRESH_INTERVAL_PER_NODE = 0.03


class _Member(msgspec.Struct):
    http_address: str
    state: str
    role: str


class _Status(msgspec.Struct):
    has_quorum: bool
    nodes: list[_Member]


class NodeList:
    """Every node that a client has had. An index stays valid, and the given nodes come first.

    It has no lock, which a fork could leave held. Concurrent updates at worst list a URL twice.
    """

    def __init__(self, given_urls: Sequence[str]) -> None:
        self.urls = list(given_urls)
        self.given_count = len(given_urls)
        # A reported address may lead to another cluster, as it does behind a tunnel.
        self.member_history_id: str | None = None
        self._member_urls: frozenset[str] = frozenset()
        self._refresh_interval = MIN_REFRESH_INTERVAL
        self._refreshed_at = time.monotonic()

    def list_other_indexes(self, node_index: int) -> list[int]:
        """Returns the given nodes and the current members, in cyclic order after `node_index`."""
        return [
            index
            for index in (*range(node_index + 1, len(self.urls)), *range(node_index))
            if index < self.given_count or self.urls[index] in self._member_urls
        ]

    def get_required_history_id(self, node_index: int) -> str | None:
        """Returns the history that the node must have, unless it is a given one."""
        return self.member_history_id if node_index >= self.given_count else None

    def is_foreign(self, node_index: int, history_id: str | None) -> bool:
        """Returns whether a reply with `history_id` shows another server at a member's address."""
        return self.get_required_history_id(node_index) not in (None, history_id)

    def claim_refresh(self) -> bool:
        """Returns whether the caller should request the status, for `update_members`."""
        now = time.monotonic()
        is_due = now - self._refreshed_at >= self._refresh_interval
        if is_due:
            self._refreshed_at = now
        return is_due

    def update_members(self, status_json: bytes, history_id: str | None) -> None:
        """Adopts the members in `status_json`, unless its node has no quorum and may be stale."""
        status = msgspec.json.decode(status_json, type=_Status)
        if not status.has_quorum or history_id is None:
            return
        scheme = self.urls[0].partition("://")[0]
        # Every round waits for the slowest compute node, so those get no requests.
        member_urls = frozenset(
            f"{scheme}://{node.http_address}"
            for node in status.nodes
            if node.state != "removed" and node.role != "compute"
        )
        self.member_history_id, self._member_urls = history_id, member_urls
        self.urls += sorted(member_urls.difference(self.urls))
        node_count = len(status.nodes)
        self._refresh_interval = MIN_REFRESH_INTERVAL + REFRESH_INTERVAL_PER_NODE * node_count
