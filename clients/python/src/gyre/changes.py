"""The change feed: the rows that turn one epoch's results into the next one's."""

from datetime import datetime
from typing import Any

from msgspec import Struct

from gyre.results import Topic
from gyre.views import Group


class Reset(Struct, frozen=True, tag="reset"):
    """A new version of the job starts. The following rows start from empty results."""


class Rename(Struct, frozen=True, tag="rename"):
    """Moves all members of a community. An epoch's renames apply first, and simultaneously."""

    previous_community: int
    community: int


class AccountAdded(Struct, frozen=True, tag="added"):
    """The account has gained its first edge."""

    account: int


class MembershipChange(Struct, frozen=True, tag="membership"):
    """Moves an account whose community is wrong after the renames."""

    account: int
    previous_community: int
    community: int


class AccountRemoved(Struct, frozen=True, tag="removed"):
    """The account has lost its last edge."""

    account: int


class Rescale(Struct, frozen=True, tag="rescale"):
    """The scale of `rank_units` has changed."""

    units_per_seed: int


class RankChange(Struct, frozen=True, tag="rank"):
    """The account's rank has changed by at least `min_rank_change` units in this epoch."""

    account: int
    previous_rank_units: int
    rank_units: int


class TrendingChange(Struct, frozen=True, tag="trending"):
    """Replaces the topics of a community. Renames do not move topics."""

    community: int
    trending: list[Topic]


class GroupChange(Group, frozen=True, tag="group"):
    """Replaces a group of the view. Size 0 deletes it."""

    view: str


class ViewOverflow(Struct, frozen=True, tag="overflow"):
    """The view has begun or ceased to overflow."""

    view: str
    overflow: bool


class _ResultChange(Struct, frozen=True):
    result: str
    key: Any
    value: Any


class ResultRemoved(_ResultChange, frozen=True, tag="result_removed"):
    """A named result has lost a row. It precedes the additions with the same key."""


class ResultAdded(_ResultChange, frozen=True, tag="result_added"):
    """A named result has gained a row."""


Change = (
    Reset
    | Rename
    | AccountAdded
    | MembershipChange
    | AccountRemoved
    | Rescale
    | RankChange
    | TrendingChange
    | GroupChange
    | ViewOverflow
    | ResultRemoved
    | ResultAdded
)


class EpochChanges(Struct, frozen=True):
    """All selected changes of one epoch."""

    epoch: int
    sealed_at: datetime
    changes: list[Change]
