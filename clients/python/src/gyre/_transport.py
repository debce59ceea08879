"""HTTP requests with retries and node failover."""

import copy
import logging
import math
import os
import random
import ssl
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any, TypeVar
from urllib.parse import quote

import httpx
import msgspec

from gyre._liveness import (
    HISTORY_ID_HEADER,
    PROBE_INTERVAL,
    SEARCH_TIMEOUT,
    NodeMonitor,
    NodeProber,
    start_thread,
)
from gyre._membership import NodeList
from gyre.errors import ApiError, GyreError, HistoryChangedError, UnavailableError

T = TypeVar("T")
Parameters = Mapping[str, str | int | None]

# The timeout of a connection attempt doubles with each failure, within these bounds.
MIN_CONNECT_TIMEOUT = 0.5
MAX_CONNECT_TIMEOUT = 3.0
MAX_ROWS_PER_REQUEST = 10_000
MIN_BACKOFF = 0.02
MAX_BACKOFF = 1.0

# The API's codes, followed by the statuses of a load balancer that reaches no node.
TRANSIENT_CODES = frozenset(
    {"request_timeout", "overloaded", "refused", "outcome_unknown", "unavailable"}
    | {"stale_fence", "http_502", "http_503", "http_504"}
)

logger = logging.getLogger("gyre")


class TransientError(Exception):
    """A failure that a retry can overcome."""

    def __init__(self, message: str, retry_after: float = 0) -> None:
        super().__init__(message)
        self.retry_after = retry_after


class _ErrorDetail(msgspec.Struct):
    code: str
    message: str


class _ErrorReply(msgspec.Struct):
    error: _ErrorDetail


def encode_path_segment(text: str) -> str:
    """Also escapes dots, so that "." and ".." are not resolved as relative paths."""
    return quote(text, safe="").replace(".", "%2E")


def decode_json(content: bytes, reply_type: type[T]) -> T:
    """Decodes `content`, and converts decimal strings where `reply_type` has an `int`."""
    try:
        return msgspec.json.decode(content, type=reply_type, strict=False)
    except msgspec.DecodeError as error:
        raise GyreError(f"the reply {content[:100]!r} is invalid: {error}") from error


def decode_error(content: bytes, status: int, retry_after: float = 0) -> Exception:
    """Returns the exception for an error reply."""
    try:
        detail = decode_json(content, _ErrorReply).error
        error = ApiError(detail.code, detail.message)
    except GyreError:
        error = ApiError(f"http_{status}", repr(content[:100]))
    if error.code not in TRANSIENT_CODES:
        return error
    # Overload is the only failure that another node cannot avoid.
    return TransientError(str(error), retry_after if error.code == "overloaded" else 0)


def iter_lines(response: httpx.Response) -> Iterator[bytes]:
    """Splits at line feeds only. `Response.iter_lines` would also split a topic at U+2028."""
    partial_line, pid = b"", os.getpid()
    for chunk in response.iter_bytes():
        *lines, partial_line = (partial_line + chunk).split(b"\n")
        yield from lines
        if pid != os.getpid():
            raise GyreError(f"the stream belongs to process {pid}; open it after the fork")


def _get_retry_after(response: httpx.Response) -> float:
    value = response.headers.get("Retry-After", "")
    return int(value) if value.isdecimal() else 1


def _is_certificate_error(error: BaseException | None) -> bool:
    return error is not None and (
        isinstance(error, ssl.SSLCertVerificationError)
        or _is_certificate_error(error.__cause__ or error.__context__)
    )


def _create_tls_context(ca_file: str | os.PathLike[str]) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(ca_file)
    return context


class _Connections:
    """The connection pools of one process."""

    def __init__(self, nodes: NodeList, token: str | None, tls_context: ssl.SSLContext) -> None:
        limits = httpx.Limits(max_connections=None)
        self._headers = {"Authorization": f"Bearer {token.strip()}"} if token else {}
        self.http = httpx.Client(
            headers=self._headers, verify=tls_context, limits=limits, trust_env=False
        )
        # A request must not reuse the connection of a probe, which no monitor can interrupt.
        probe_http = httpx.Client(verify=tls_context, limits=limits, trust_env=False)
        self.prober = NodeProber(probe_http, nodes)
        self._monitors: dict[int, NodeMonitor] = {}

    def get_monitor(self, node_index: int) -> NodeMonitor:
        return self._monitors.get(node_index) or self._monitors.setdefault(
            node_index, NodeMonitor(self.prober, node_index)
        )

    def refresh_members(self, node_index: int) -> None:
        """Requests the members from `node_index`. After a failure, the known ones remain."""
        nodes = self.prober.nodes
        # A closed pool raises `RuntimeError`.
        with suppress(httpx.HTTPError, msgspec.DecodeError, RuntimeError):
            url = f"{nodes.urls[node_index]}/v1/status"
            response = self.prober.http.get(url, headers=self._headers).raise_for_status()
            history_id = response.headers.get(HISTORY_ID_HEADER)
            if not nodes.is_foreign(node_index, history_id):
                nodes.update_members(response.content, history_id)
            # An open subscription may have had no other node so far.
            self.get_monitor(node_index).start_probes()


@dataclass
class _NodeSelection:
    index: int = 0


class _HistoryPin:
    """The history id of the first reply that had one."""

    def __init__(self) -> None:
        self._expected_id: str | None = None

    def has_id(self) -> bool:
        return self._expected_id is not None

    def check_response(self, response: httpx.Response, is_required: bool) -> None:
        """Raises if `response` has another id and the first one `is_required`.

        Errors of proxies and starting nodes have no id.
        """
        actual_id = response.headers.get(HISTORY_ID_HEADER)
        self._expected_id = self._expected_id or actual_id
        if is_required and actual_id not in (None, self._expected_id):
            raise HistoryChangedError(
                f"the cluster was restored or replaced: its history id is {actual_id}, and "
                f"earlier replies had {self._expected_id}; discard their results, and read again "
                "with a new Client"
            )


class Transport:
    """A thread-safe connection pool that uses one node until that node fails."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str | None,
        ca_file: str | os.PathLike[str] | None,
        request_timeout: float,
        retry_timeout: float,
    ) -> None:
        scheme = "https" if ca_file else "http"
        urls = [url if "://" in url else f"{scheme}://{url}" for url in urls]
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"urls must be one or more http:// or https:// URLs, got {urls!r}")
        self.nodes = NodeList([url.rstrip("/") for url in urls])
        self.node_selection = _NodeSelection()
        # Copies share the pin, so that a producer's receipts are of the history of later reads.
        self.history_pin = _HistoryPin()
        self.requires_history = False
        self.request_timeout = request_timeout
        self.retry_timeout = retry_timeout
        self._token = token
        self._tls_context = (
            _create_tls_context(ca_file) if ca_file else httpx.create_ssl_context(trust_env=False)
        )
        self._connections: dict[int, _Connections] = {}

    def get_connections(self) -> _Connections:
        """Returns this process's pools. On an inherited socket it could read another's reply."""
        pid = os.getpid()
        return self._connections.get(pid) or self._connections.setdefault(
            pid, _Connections(self.nodes, self._token, self._tls_context)
        )

    def create_copy(self) -> "Transport":
        """Returns a transport with the same settings and its own connections."""
        transport = copy.copy(self)
        transport._connections = {}
        transport.node_selection = copy.copy(self.node_selection)
        return transport

    def pin_history(self) -> "Transport":
        """Returns a view that accepts only the history of the first reply to any copy."""
        transport = copy.copy(self)
        transport.requires_history = True
        return transport

    def close(self) -> None:
        connections = self.get_connections()
        connections.http.close()
        connections.prober.http.close()

    def request(
        self,
        path: str,
        reply_type: type[T],
        parameters: Parameters | None = None,
        *,
        method: str | None = None,
        body: bytes | None = None,
        content_type: str = "application/json",
    ) -> T:
        """Returns the JSON reply to a request that is safe to repeat. A `body` implies POST."""
        return self.download(
            path,
            lambda response: decode_json(response.read(), reply_type),
            parameters,
            method=method,
            body=body,
            content_type=content_type,
        )

    def request_with_fence(
        self, path: str, reply_type: type[T], fence_path: str, *, method: str, body: bytes | None
    ) -> T:
        """Like `request`. Each attempt has a new fence, so a late one undoes no later change."""
        attempts = Attempts(self)
        while True:
            with attempts.catch_failure():
                with attempts.open(fence_path) as response:
                    parameters = decode_json(response.read(), dict[str, str])
                with attempts.open(path, parameters, method=method, body=body) as response:
                    return decode_json(response.read(), reply_type)

    def iter_pages(self, path: str, field: str, filters: Parameters | None = None) -> Iterator[Any]:
        """Yields the entries in `field` of every page of `path`."""
        parameters = {**(filters or {}), "limit": MAX_ROWS_PER_REQUEST}
        while True:
            page = self.request(path, dict[str, Any], parameters)
            yield from page[field]
            if page["next_after"] is None:
                return
            parameters["after"] = page["next_after"]

    def download(
        self,
        path: str,
        read_reply: Callable[[httpx.Response], T],
        parameters: Parameters | None = None,
        **options: Any,
    ) -> T:
        """Returns the result of `read_reply`, which starts again after a transient failure."""
        attempts = Attempts(self)
        while True:
            with attempts.catch_failure(), attempts.open(path, parameters, **options) as response:
                return read_reply(response)


class Attempts:
    """The retry state of one operation, which is not retried after the monotonic `deadline`."""

    def __init__(self, transport: Transport, deadline: float = math.inf) -> None:
        self._transport = transport
        self._deadline = deadline
        self._node_index = transport.node_selection.index
        self._failure_count = 0
        self._first_failure_time = 0.0
        self._attempt_start_time = 0.0

    def record_progress(self) -> None:
        """Restarts `retry_timeout` at the next failure."""
        self._failure_count = 0
        self._transport.get_connections().get_monitor(self._node_index).record_progress(self)
        self._follow_members()

    def _follow_members(self) -> None:
        """Starts a refresh if one is due. An idle client has no thread, so it can be forked."""
        if self._transport.history_pin.has_id() and self._transport.nodes.claim_refresh():
            start_thread(self._transport.get_connections().refresh_members, self._node_index)

    def _get_connect_timeout(self) -> float:
        if len(self._transport.nodes.urls) == 1:
            return MAX_CONNECT_TIMEOUT
        return min(MIN_CONNECT_TIMEOUT * 2.0 ** min(self._failure_count, 10), MAX_CONNECT_TIMEOUT)

    @contextmanager
    def open(
        self,
        path: str,
        parameters: Parameters | None = None,
        *,
        method: str | None = None,
        body: bytes | None = None,
        content_type: str = "application/json",
        timeout: float | None = None,
    ) -> Iterator[httpx.Response]:
        """Yields the current node's successful reply, after any rebuild of an old epoch."""
        monitor = self._transport.get_connections().get_monitor(self._node_index)
        nodes = self._transport.nodes
        headers = {} if body is None else {"Content-Type": content_type}
        if history_id := nodes.get_required_history_id(self._node_index):
            headers[HISTORY_ID_HEADER] = history_id
        while True:
            self._attempt_start_time = time.monotonic()
            with (
                monitor.watch_request(self),
                self._transport.get_connections().http.stream(
                    method or ("GET" if body is None else "POST"),
                    f"{nodes.urls[self._node_index]}/v1/{path}",
                    params={
                        key: value for key, value in (parameters or {}).items() if value is not None
                    },
                    content=body,
                    headers=headers,
                    timeout=httpx.Timeout(
                        timeout or self._transport.request_timeout,
                        connect=self._get_connect_timeout(),
                    ),
                    extensions={"trace": monitor.record_trace_event},
                ) as response,
            ):
                if nodes.is_foreign(self._node_index, response.headers.get(HISTORY_ID_HEADER)):
                    raise TransientError("the address is no longer that of a member")
                # A given URL may be a proxy that adds the token.
                if history_id and response.status_code == httpx.codes.UNAUTHORIZED:
                    raise TransientError("a reported member needs another token")
                self._transport.history_pin.check_response(
                    response, self._transport.requires_history
                )
                if response.status_code == httpx.codes.OK:
                    self._follow_members()
                    yield response
                    return
                content, retry_after = response.read(), _get_retry_after(response)
            if response.status_code != httpx.codes.ACCEPTED:
                raise decode_error(content, response.status_code, retry_after)
            logger.info("waiting for a rebuild: %r", content)
            self.record_progress()
            time.sleep(retry_after)

    @contextmanager
    def catch_failure(self) -> Iterator[None]:
        """Suppresses a transient failure, selects another node and backs off."""
        try:
            yield
        except (TransientError, httpx.TransportError) as error:
            nodes = self._transport.nodes
            description = f"{nodes.urls[self._node_index]}: {str(error) or type(error).__name__}"
            if _is_certificate_error(error):
                raise GyreError(f"{description}; set ca_file to the cluster's ca.pem") from error
            now = time.monotonic()
            if self._failure_count == 0:
                self._first_failure_time = now
            self._failure_count += 1
            failed_index = self._node_index
            # Only a probe selects a reported member.
            self._select_node((failed_index + 1) % nodes.given_count)
            retry_deadline = self._first_failure_time + self._transport.retry_timeout
            remaining_time = min(self._deadline, retry_deadline) - now
            if remaining_time <= 0:
                raise UnavailableError(
                    f"requests failed for {now - self._first_failure_time:.1f} s; "
                    f"last error: {description}"
                ) from error
            logger.info("retrying after a failure of %s", description)
            backoff = min(MIN_BACKOFF * 2 ** min(self._failure_count, 10), MAX_BACKOFF)
            retry_after = error.retry_after if isinstance(error, TransientError) else 0
            delay = min(retry_after + random.uniform(0, backoff), remaining_time)
            # After a silent node, trying the next one unprobed could cost a timeout too.
            was_silent = now - self._attempt_start_time >= PROBE_INTERVAL
            healthy_index = self._transport.get_connections().prober.find_healthy_node(
                failed_index, min(SEARCH_TIMEOUT if was_silent else backoff, remaining_time)
            )
            if healthy_index is not None:
                self._select_node(healthy_index)
            time.sleep(max(now + delay - time.monotonic(), 0))

    def _select_node(self, node_index: int) -> None:
        self._node_index = self._transport.node_selection.index = node_index
