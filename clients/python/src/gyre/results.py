"""The replies of the API. The fields keep their JSON names, and account ids are `int`."""

from datetime import datetime

from msgspec import Struct

from gyre.events import Event


class Receipt(Struct, frozen=True):
    """The position of a saved batch."""

    epoch: int
    partition: int
    offset: int
    event_count: int


class SavedEvent(Struct, frozen=True):
    """An event of the input log."""

    epoch: int
    partition: int
    offset: int
    event: Event


class Topic(Struct, frozen=True):
    """A trending topic. `topic` is untrusted text."""

    topic: str
    count: int


class Rank(Struct, frozen=True):
    """An account's exact `rank_units`, and their share of all units as `rank`."""

    account: int
    rank_units: int
    rank: float


class Account(Rank, frozen=True):
    """The results for one account."""

    community: int
    community_size: int
    in_degree: int
    out_degree: int


class RankedAccount(Struct, frozen=True):
    """An account's rank from the seeds of one query, and its degree in that query's direction."""

    account: int
    rank_units: int
    degree: int


class CommunitySize(Struct, frozen=True):
    """A community, named by its smallest account id."""

    community: int
    size: int


class Community(CommunitySize, frozen=True):
    """A community with its most frequent topics."""

    trending: list[Topic]


class Digests(Struct, frozen=True):
    """Checksums of the whole results, as 16 hexadecimal digits each."""

    communities: str
    rank: str
    trending: str


class Summary(Struct, frozen=True):
    """A complete epoch. `accounts` and `communities` hold the rows that a subscription names."""

    epoch: int
    sealed_at: datetime
    event_count: int
    edge_count: int
    account_count: int
    community_count: int
    units_per_seed: int
    total_rank_units: int
    digests: Digests
    top_ranks: list[Rank]
    top_communities: list[Community]
    accounts: list[Account] = []
    communities: list[Community] = []


class _Estimate(Struct, frozen=True, tag_field="result"):
    epoch: int
    iteration: int


class RankEstimate(_Estimate, frozen=True, tag="rank"):
    """The provisional top ranks of `epoch` after `iteration`. They may change."""

    top_ranks: list[Rank]


class CommunitiesEstimate(_Estimate, frozen=True, tag="communities"):
    """The provisional largest communities of `epoch` after `iteration`. They may change."""

    top_communities: list[CommunitySize]


Estimate = RankEstimate | CommunitiesEstimate


class NodeStatus(Struct, frozen=True):
    """A member of the cluster."""

    id: int
    http_address: str
    pid: int | None
    state: str
    version: str | None
    workers: list[int]
    zone: str | None = None


class WorkerGroup(Struct, frozen=True):
    """Workers with consecutive indexes that run one part of the job together."""

    name: str
    first_worker: int
    worker_count: int
    copy_count: int


class BlockedOn(Struct, frozen=True):
    """A cause of delayed completion."""

    node: int
    worker: int | None
    operator: str | None
    epoch: int
    iteration: int | None
    reason: str
    duration_ms: int


class Status(Struct, frozen=True):
    """The state of the cluster, as `node` knows it."""

    node: int
    has_quorum: bool
    open_epoch: int
    complete_epoch: int | None
    oldest_epoch: int
    redundancy: str
    redundancy_issues: list[str]
    worker_count: int
    nodes: list[NodeStatus]
    blocked_on: list[BlockedOn]
    worker_groups: list[WorkerGroup]
    partition_count: int
