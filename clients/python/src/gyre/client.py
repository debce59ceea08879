"""The entry point of the package."""

import os
import time
from collections.abc import Generator, Iterable, Sequence
from datetime import UTC, datetime
from typing import Literal, Self, overload

import msgspec

from gyre._streams import download_changes, stream_changes, stream_events, stream_results
from gyre._transport import Attempts, Parameters, T, Transport, decode_json
from gyre.changes import Change, EpochChanges
from gyre.errors import ApiError
from gyre.events import validate_id
from gyre.named_result import NamedResult
from gyre.producer import Producer
from gyre.results import Estimate, Receipt, SavedEvent, Status, Summary
from gyre.snapshot import Snapshot
from gyre.views import ViewDefinition, format_view_path

DEFAULT_URL = "http://127.0.0.1:7400"

# The longest wait of one request for an epoch, so that a silent node is noticed.
MAX_POLL_DURATION = 2.0


class _EpochReply(msgspec.Struct):
    epoch: int


class _LogEpochs(msgspec.Struct):
    open_epoch: int


class _Views(msgspec.Struct):
    views: list[ViewDefinition]


class _Estimates(msgspec.Struct):
    results: list[Estimate]


class Client:
    """A thread-safe connection to a cluster. Requests leave a failed node for a healthy one.

    All of its results are of one history: after a restore, each read raises `HistoryChangedError`.

    Args:
        urls: The nodes, as a list or comma-separated. Defaults to `GYRE_URL`, then to `gyre up`.
            While it is in use, the client also learns the cluster's other members.
        token: The bearer token. Defaults to `GYRE_TOKEN`.
        ca_file: The cluster's `ca.pem`. Defaults to `GYRE_CA`.
        request_timeout: The seconds of silence after which a request counts as failed.
        retry_timeout: The seconds of consecutive failures after which a call raises
            `UnavailableError`. `math.inf` retries without limit.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        request_timeout: float = 15,
        retry_timeout: float = 60,
    ) -> None:
        if urls is None:
            urls = os.environ.get("GYRE_URL") or DEFAULT_URL
        self._transport = Transport(
            urls.replace(",", " ").split() if isinstance(urls, str) else urls,
            token or os.environ.get("GYRE_TOKEN"),
            ca_file or os.environ.get("GYRE_CA"),
            request_timeout,
            retry_timeout,
        )

    def close(self) -> None:
        """Closes the connections. Each producer has its own, and stays open."""
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def create_producer(self, name: str | None = None, *, batch_bytes: int = 2**20) -> Producer:
        """Returns a producer that continues after the last saved batch of `name`.

        Only one producer may use a name at a time. Without `name`, the producer is temporary.
        """
        return Producer(self._transport, name, batch_bytes)

    def seal_epoch(self, epoch: int | None = None) -> int:
        """Seals the open epoch, or only `epoch` if given, and returns the sealed epoch."""
        if epoch is None:
            # A request that names its epoch is safe to retry.
            epoch = self._transport.request("log", _LogEpochs).open_epoch
        return self._transport.request("epochs/seal", _EpochReply, {"epoch": epoch}, body=b"").epoch

    def apply_view(
        self, name: str, where: str, *, min_size: int = 2, max_degree_sum: int = 2**20
    ) -> int:
        """Defines or replaces the view `name`, and returns the first epoch that has it."""
        rule = {"where": where, "min_size": min_size, "max_degree_sum": max_degree_sum}
        path, body = format_view_path(name), msgspec.json.encode(rule)
        return self._change_view("PUT", path, body)

    def drop_view(self, name: str) -> int:
        """Deletes the view `name`, and returns the first epoch without it.

        If a reply is lost, the result may be a later epoch.
        """
        was_defined = any(view.name == name for view in self.list_views())
        try:
            return self._change_view("DELETE", format_view_path(name))
        except ApiError as error:
            if error.code != "not_found" or not was_defined:
                raise
            return self._transport.request("log", _LogEpochs).open_epoch

    def _change_view(self, method: str, path: str, body: bytes | None = None) -> int:
        return self._transport.request_with_fence(
            path, _EpochReply, "view-fence", method=method, body=body
        ).epoch

    def list_views(self) -> list[ViewDefinition]:
        """Returns the definitions after every acknowledged change, in order of name."""
        return self._transport.request("views", _Views).views

    def get_snapshot(self, epoch: int | datetime | None = None) -> Snapshot:
        """Returns a complete epoch: by number, the last one sealed by a time, or the latest.

        A `datetime` without a time zone is local time.
        """
        transport = self._transport.pin_history()
        if isinstance(epoch, datetime):
            parameters = {"at": epoch.astimezone(UTC).isoformat()}
            summary = transport.request("epochs", Summary, parameters)
        else:
            name = "latest" if epoch is None else validate_id("epoch", epoch)
            summary = transport.request(f"epochs/{name}", Summary)
        return Snapshot(transport, summary)

    def wait_for_epoch(self, epoch: int | Receipt, *, timeout: float = 60) -> Snapshot:
        """Returns `epoch`, or a receipt's epoch, once it is complete.

        After `timeout` seconds, raises `TimeoutError`, or `UnavailableError` if no node answers.
        """
        transport = self._transport.pin_history()
        return Snapshot(transport, self._wait_for_summary(transport, epoch, timeout, Summary))

    def get_result(
        self, name: str, epoch: int | Receipt | None = None, *, timeout: float = 60
    ) -> NamedResult:
        """Returns the result `name` of a user-defined job, by default of the latest epoch.

        It waits for a given `epoch` as `wait_for_epoch` does.
        """
        transport = self._transport.pin_history()
        if epoch is None:
            reply = transport.request("epochs/latest", _EpochReply)
        else:
            reply = self._wait_for_summary(transport, epoch, timeout, _EpochReply)
        return NamedResult(transport, name, reply.epoch)

    def _wait_for_summary(
        self, transport: Transport, epoch: int | Receipt, timeout: float, reply_type: type[T]
    ) -> T:
        epoch = epoch.epoch if isinstance(epoch, Receipt) else validate_id("epoch", epoch)
        deadline = time.monotonic() + timeout
        attempts = Attempts(transport, deadline)
        while True:
            duration = min(max(deadline - time.monotonic(), 0), MAX_POLL_DURATION)
            try:
                with (
                    attempts.catch_failure(),
                    attempts.open(
                        f"epochs/{epoch}",
                        {"wait_ms": round(1000 * duration)},
                        timeout=duration + transport.request_timeout,
                    ) as response,
                ):
                    return decode_json(response.read(), reply_type)
            except ApiError as error:
                if error.code != "epoch_not_complete":
                    raise
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"epoch {epoch} is not complete after {timeout} s") from None
                attempts.record_progress()

    @overload
    def subscribe(
        self,
        from_epoch: int | None = None,
        *,
        accounts: Iterable[int] = (),
        communities: Iterable[int] = (),
        provisional: Literal[False] = False,
    ) -> Generator[Summary, None, None]: ...

    @overload
    def subscribe(
        self,
        from_epoch: int | None = None,
        *,
        accounts: Iterable[int] = (),
        communities: Iterable[int] = (),
        provisional: bool,
    ) -> Generator[Summary | Estimate, None, None]: ...

    def subscribe(
        self,
        from_epoch: int | None = None,
        *,
        accounts: Iterable[int] = (),
        communities: Iterable[int] = (),
        provisional: bool = False,
    ) -> Generator[Summary | Estimate, None, None]:
        """Yields every epoch's summary once and in order, across node failures.

        Args:
            from_epoch: The first epoch. Defaults to the latest complete one at this call.
            accounts: Up to 1,000 ids whose rows each `Summary.accounts` holds.
            communities: Up to 100 member ids whose rows each `Summary.communities` holds.
            provisional: Also yield a sample of the estimates of epochs in flight.
        """
        parameters = {
            "accounts": _join_ids("accounts", accounts),
            "communities": _join_ids("communities", communities),
            "provisional": provisional,
        }
        transport = self._transport.pin_history()
        first_epoch = (
            (self._find_latest_epoch(transport) or 0) if from_epoch is None else from_epoch
        )
        return stream_results(transport, first_epoch, parameters, Summary)

    def subscribe_changes(
        self,
        from_epoch: int | None = None,
        *,
        results: str | Iterable[str] = (),
        min_rank_change: int | None = None,
    ) -> Generator[EpochChanges, None, None]:
        """Yields every epoch's changes once and in order, across node failures, for any job.

        Args:
            from_epoch: The first epoch. Defaults to the latest complete one at this call, or to
                the next if all earlier ones are pruned.
            results: `communities`, `rank`, `trending` or named results. Defaults to all.
            min_rank_change: Include the ranks that change by at least this many units in an epoch.
        """
        transport = self._transport.pin_history()
        if from_epoch is None:
            from_epoch = self._find_latest_epoch(transport) or 0
            # The changes of an epoch need its predecessor.
            if oldest_epoch := transport.request("status", Status).oldest_epoch:
                from_epoch = max(from_epoch, oldest_epoch + 1)
        return stream_changes(transport, from_epoch, _select_changes(results, min_rank_change))

    def get_changes(
        self, epoch: int, *, results: str | Iterable[str] = (), min_rank_change: int | None = None
    ) -> list[Change]:
        """Returns the changes of the complete `epoch`, selected as in `subscribe_changes`."""
        selection = _select_changes(results, min_rank_change)
        transport = self._transport.pin_history()
        return download_changes(transport, validate_id("epoch", epoch), selection)

    def iter_events(
        self,
        from_epoch: int | None = None,
        to_epoch: int | None = None,
        *,
        account: int | None = None,
    ) -> Generator[SavedEvent, None, None]:
        """Yields the saved events in the order of application, once each, across node failures.

        The bounds are inclusive, and default to the oldest and the latest complete epoch.
        An unsealed `to_epoch` raises `ApiError`, so call `wait_for_epoch` first for a receipt's.
        `account` selects the events with that source or target.
        """
        transport = self._transport.pin_history()
        parameters = {
            "from_epoch": from_epoch,
            "to_epoch": self._find_latest_epoch(transport) if to_epoch is None else to_epoch,
            "account": None if account is None else validate_id("account", account),
            "heartbeats": None if account is None else True,
        }
        return stream_events(transport, parameters)

    def get_estimates(self) -> list[Estimate]:
        """Returns the provisional results of the epochs in flight, and none for an idle job."""
        return self._transport.pin_history().request("provisional", _Estimates).results

    def get_status(self) -> Status:
        """Returns the state of the cluster."""
        return self._transport.request("status", Status)

    def _find_latest_epoch(self, transport: Transport) -> int | None:
        """Returns `None` during the initial load."""
        try:
            return transport.request("epochs/latest", _EpochReply).epoch
        except ApiError as error:
            if error.code != "epoch_not_complete":
                raise
            return None


def _join_ids(name: str, ids: Iterable[int]) -> str | None:
    return ",".join(str(validate_id(name, value)) for value in ids) or None


def _select_changes(results: str | Iterable[str], min_rank_change: int | None) -> Parameters:
    names = results if isinstance(results, str) else ",".join(results)
    return {"results": names or None, "min_rank_change": min_rank_change}
