"""Tells a node that hangs or is cut off from a request that merely takes long.

While a reply is overdue, a thread probes the node. It interrupts the requests only if another node
passes the same probe, so neither a busy client nor an election in the cluster causes a failover.
"""

import socket
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any
from weakref import WeakSet

import httpx

PROBE_PATH = "/healthz?quorum=true"
# The seconds of silence after which a node is probed.
PROBE_INTERVAL = 0.25
PROBE_TIMEOUT = 0.15
NEXT_PROBE_TIMEOUT = 2.0


class NodeMonitor:
    """Watches the requests to the node at `url`, as long as there are any."""

    def __init__(self, http: httpx.Client, url: str, next_url: str) -> None:
        self._http = http
        self._url = url
        self._next_url = next_url
        self._lock = threading.Lock()
        self._sockets: WeakSet[socket.socket] = WeakSet()
        # The monotonic time of the last progress of each open request.
        self._progress_times: dict[object, float] = {}
        self._is_running = False

    @contextmanager
    def watch_request(self, request: object) -> Iterator[None]:
        """Makes the enclosed `request` raise `httpx.TransportError` if the node fails."""
        with self._lock:
            self._progress_times[request] = time.monotonic()
            if not self._is_running and self._url != self._next_url:
                thread = threading.Thread(target=self._run_probes, name="gyre-probe", daemon=True)
                # Python 3.12.0 to 3.12.2 start no thread at exit. The request's timeout remains.
                with suppress(RuntimeError):
                    thread.start()
                    self._is_running = True
        try:
            yield
        finally:
            # The garbage collector can close a stream on a thread that holds the lock.
            del self._progress_times[request]

    def record_progress(self, request: object) -> None:
        if request in self._progress_times:
            self._progress_times[request] = time.monotonic()

    def record_trace_event(self, name: str, details: Mapping[str, Any]) -> None:
        """Collects the sockets of new connections from the `trace` extension of httpx."""
        if name in ("connection.connect_tcp.complete", "connection.start_tls.complete"):
            with self._lock:
                self._sockets.add(details["return_value"].get_extra_info("socket"))

    def _run_probes(self) -> None:
        probed_at = 0.0
        while True:
            with self._lock:
                progress_times = self._progress_times.copy()
                if not progress_times or self._http.is_closed:
                    self._is_running = False
                    return
            delay = max(probed_at, min(progress_times.values())) + PROBE_INTERVAL - time.monotonic()
            if delay > 0:
                time.sleep(delay)
                continue
            if self._has_only_node_failed():
                self._interrupt_requests()
            probed_at = time.monotonic()

    def _has_only_node_failed(self) -> bool:
        if self._probe_node(self._url, PROBE_TIMEOUT):
            return False
        started_at = time.monotonic()
        if not self._probe_node(self._next_url, NEXT_PROBE_TIMEOUT):
            return False
        # The network may be slow, or the cluster may have stalled during the first probe.
        timeout = max(2 * (time.monotonic() - started_at), PROBE_TIMEOUT / 3)
        return not self._probe_node(self._url, timeout)

    def _probe_node(self, url: str, timeout: float) -> bool:
        try:
            response = self._http.get(url + PROBE_PATH, timeout=timeout)
        except (httpx.TransportError, RuntimeError):  # The latter if the client has been closed.
            return False
        return response.status_code != httpx.codes.SERVICE_UNAVAILABLE

    def _interrupt_requests(self) -> None:
        with self._lock:
            for connection in self._sockets:
                # `SSLSocket.shutdown` would also discard the TLS state that another thread uses.
                with suppress(OSError):
                    socket.socket.shutdown(connection, socket.SHUT_RDWR)
