"""The Python client of the Gyre stream processor. Start with `Client`."""

from gyre.client import Client
from gyre.errors import ApiError, GyreError, UnavailableError
from gyre.events import AddSeed, Event, Follow, JsonEvent, Message, RemoveSeed, Unfollow
from gyre.named_result import NamedResult
from gyre.producer import Producer
from gyre.results import (
    Account,
    BlockedOn,
    CommunitiesEstimate,
    Community,
    CommunitySize,
    Digests,
    Estimate,
    NodeStatus,
    Rank,
    RankEstimate,
    Receipt,
    SavedEvent,
    Status,
    Summary,
    Topic,
    WorkerGroup,
)
from gyre.snapshot import Snapshot

__all__ = [
    "Account",
    "AddSeed",
    "ApiError",
    "BlockedOn",
    "Client",
    "CommunitiesEstimate",
    "Community",
    "CommunitySize",
    "Digests",
    "Estimate",
    "Event",
    "Follow",
    "GyreError",
    "JsonEvent",
    "Message",
    "NamedResult",
    "NodeStatus",
    "Producer",
    "Rank",
    "RankEstimate",
    "Receipt",
    "RemoveSeed",
    "SavedEvent",
    "Snapshot",
    "Status",
    "Summary",
    "Topic",
    "UnavailableError",
    "Unfollow",
    "WorkerGroup",
]
