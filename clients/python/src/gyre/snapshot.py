"""Queries on one complete epoch."""

from collections.abc import Iterable, Iterator
from itertools import islice
from typing import TYPE_CHECKING, Any, Literal

import msgspec

from gyre._transport import MAX_ROWS_PER_REQUEST, Parameters, Transport
from gyre.events import validate_id
from gyre.results import Account, Community, CommunitySize, RankedAccount, Summary
from gyre.views import View

if TYPE_CHECKING:
    import pandas as pd

Direction = Literal["forward", "reverse", "both"]


class _Accounts(msgspec.Struct):
    accounts: list[Account]


class _RankedAccounts(msgspec.Struct):
    accounts: list[RankedAccount]


class _Path(msgspec.Struct):
    path: list[int] | None


class _Seeds(msgspec.Struct):
    seeds: list[int]


class Snapshot:
    """The results of one complete epoch. They never change, so all answers agree with each other.

    The first query on an old epoch blocks while the node rebuilds that epoch.
    """

    def __init__(self, transport: Transport, summary: Summary) -> None:
        self.epoch = summary.epoch
        self.summary = summary
        self._transport = transport
        self._path = f"epochs/{summary.epoch}"

    def __repr__(self) -> str:
        return f"<Snapshot of epoch {self.epoch}>"

    def get_account(self, account: int) -> Account:
        """Returns the results for `account`. An unknown one has rank 0 and is its own community."""
        return self._transport.request(self._get_account_path(account), Account)

    def get_accounts(self, accounts: Iterable[int]) -> list[Account]:
        """Returns the results for any number of `accounts`, in the same order."""
        ids = (validate_id("account", account) for account in accounts)
        rows: list[Account] = []
        while chunk := list(islice(ids, MAX_ROWS_PER_REQUEST)):
            body = msgspec.json.encode({"accounts": chunk})
            rows += self._transport.request(f"{self._path}/accounts", _Accounts, body=body).accounts
        return rows

    def iter_followers(self, account: int) -> Iterator[int]:
        """Yields the accounts that follow `account`, in no defined order."""
        return map(int, self._iter_rows(self._get_account_path(account), "followers"))

    def iter_following(self, account: int) -> Iterator[int]:
        """Yields the accounts that `account` follows, in no defined order."""
        return map(int, self._iter_rows(self._get_account_path(account), "following"))

    def get_seeds(self) -> list[int]:
        """Returns the seeds of the rank."""
        return self._transport.request(f"{self._path}/seeds", _Seeds).seeds

    def compute_rank(
        self,
        seeds: Iterable[int],
        *,
        direction: Direction = "both",
        iterations: int = 8,
        units_per_seed: int = 2**18,
        limit: int = 100,
        order_by: Literal["rank_units_per_degree", "rank_units"] = "rank_units_per_degree",
    ) -> list[RankedAccount]:
        """Returns the `limit` accounts that are closest to `seeds`, which are listed too."""
        request = {
            "seeds": [validate_id("seed", seed) for seed in seeds],
            "direction": direction,
            "iterations": validate_id("iterations", iterations),
            "units_per_seed": validate_id("units_per_seed", units_per_seed),
            "limit": validate_id("limit", limit),
            "order_by": order_by,
        }
        body = msgspec.json.encode(request)
        return self._transport.request(f"{self._path}/rank", _RankedAccounts, body=body).accounts

    def find_path(
        self,
        source: int,
        target: int,
        *,
        direction: Direction = "both",
        max_hops: int = 6,
        max_degree: int = 1000,
    ) -> list[int] | None:
        """Returns a shortest path with at most `max_hops` edges, or `None`.

        No inner account has more than `max_degree` edges. Ties go to the smaller ids.
        """
        parameters: Parameters = {
            "from": validate_id("source", source),
            "to": validate_id("target", target),
            "direction": direction,
            "max_hops": max_hops,
            "max_degree": max_degree,
        }
        return self._transport.request(f"{self._path}/path", _Path, parameters).path

    def get_community(self, member: int) -> Community:
        """Returns the community that contains the account `member`."""
        return self._transport.request(self._get_community_path(member), Community)

    def iter_members(self, member: int) -> Iterator[int]:
        """Yields the accounts of the community that contains `member`, in no defined order."""
        return map(int, self._iter_rows(self._get_community_path(member), "members"))

    def iter_communities(
        self, *, min_size: int | None = None, max_size: int | None = None
    ) -> Iterator[CommunitySize]:
        """Yields the communities with edges whose size is within the inclusive bounds."""
        bounds = {"min_size": min_size, "max_size": max_size}
        for row in self._iter_rows(self._path, "communities", bounds):
            yield msgspec.convert(row, CommunitySize, strict=False)

    def get_view(self, name: str) -> View:
        """Returns the view `name`, or raises `ApiError` if it is not defined at this epoch."""
        return View(self._transport, self.epoch, name)

    def export_accounts(self, *, degrees: bool = False) -> "pd.DataFrame":
        """Returns `account`, `community`, `rank_units` and `rank`, sorted by account.

        `degrees` adds `in_degree` and `out_degree`.
        """
        from gyre._export import read_accounts

        return self._transport.download(
            f"{self._path}/export",
            lambda response: read_accounts(response, self.summary.total_rank_units, degrees),
            {"degrees": "true"} if degrees else None,
        )

    def export_trending(self) -> "pd.DataFrame":
        """Returns `community`, `topic` and `count`, with each community's top topic first."""
        from gyre._export import read_trending

        return self._transport.download(f"{self._path}/export", read_trending)

    def export_edges(self) -> "pd.DataFrame":
        """Returns `source` and `target`, in no defined order."""
        from gyre._export import read_edges

        return self._transport.download(
            f"{self._path}/export", read_edges, {"format": "edges", "end_line": "true"}
        )

    def _get_account_path(self, account: int) -> str:
        return f"{self._path}/accounts/{validate_id('account', account)}"

    def _get_community_path(self, member: int) -> str:
        return f"{self._path}/communities/{validate_id('member', member)}"

    def _iter_rows(
        self, parent_path: str, field: str, filters: Parameters | None = None
    ) -> Iterator[Any]:
        """Yields the rows in `field` of every page of `parent_path`/`field`."""
        return self._transport.iter_pages(f"{parent_path}/{field}", field, filters)
