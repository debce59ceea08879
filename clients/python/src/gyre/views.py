"""Views: the connected groups among the accounts that match a condition."""

from collections.abc import Iterator
from urllib.parse import quote

import msgspec
from msgspec import Struct

from gyre._transport import Transport
from gyre.events import validate_id


class ViewDefinition(Struct, frozen=True):
    """What a view selects."""

    name: str
    where: str
    min_size: int
    max_degree_sum: int


class Group(Struct, frozen=True):
    """A connected group of matching accounts, named by its smallest id."""

    group: int
    size: int
    internal_edges: int
    inbound_edges: int
    outbound_edges: int


class TopicAuthors(Struct, frozen=True):
    """A topic, which is untrusted text, and the number of members who used it in the window."""

    topic: str
    author_count: int


class GroupDetails(Group, frozen=True):
    """A group with the topics that most of its members have used."""

    trending: list[TopicAuthors]


class _Overflow(Struct):
    overflow: bool


def format_view_path(name: str) -> str:
    """Returns the path of the view `name`, below the API's or an epoch's."""
    if name in ("", ".", ".."):
        raise ValueError(f"name must be that of a view, got {name!r}")
    return f"views/{quote(name, safe='')}"


class View:
    """One view at one complete epoch. If `overflow` is true, it has no groups."""

    def __init__(self, transport: Transport, epoch: int, name: str) -> None:
        self.name = name
        self.epoch = epoch
        self._transport = transport
        self._path = f"epochs/{epoch}/{format_view_path(name)}"
        self.overflow = transport.request(self._path, _Overflow, {"limit": 1}).overflow

    def __repr__(self) -> str:
        return f"<View {self.name!r} of epoch {self.epoch}>"

    def iter_groups(self) -> Iterator[Group]:
        """Yields the groups, largest first."""
        for row in self._transport.iter_pages(self._path, "groups"):
            yield msgspec.convert(row, Group, strict=False)

    def get_group(self, member: int) -> GroupDetails:
        """Returns the group of `member`, or raises `ApiError` with the code `not_found`."""
        return self._transport.request(self._get_group_path(member), GroupDetails)

    def iter_members(self, member: int) -> Iterator[int]:
        """Yields the accounts in the group of `member`, in ascending order."""
        path = f"{self._get_group_path(member)}/members"
        return map(int, self._transport.iter_pages(path, "members"))

    def _get_group_path(self, member: int) -> str:
        return f"{self._path}/groups/{validate_id('member', member)}"
