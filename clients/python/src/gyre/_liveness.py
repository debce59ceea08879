"""Tells a node that hangs or is cut off from a request that merely takes long.

While a reply is overdue, a thread probes the node. It interrupts the requests only if another node
passes the same probe, so neither a busy client nor an election in the cluster causes a failover.
"""

import queue
import random
import socket
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any
from weakref import WeakSet

import httpx

from gyre._membership import NodeList

HISTORY_ID_HEADER = "Gyre-History-Id"
PROBE_PATH = "/healthz?quorum=true"
# The seconds of silence after which a node is probed.
PROBE_INTERVAL = 0.25
PROBE_TIMEOUT = 0.15
PROBE_RETRY_DELAY = 0.1
# The seconds after which a search doubles the number of nodes that it probes.
FAN_OUT_INTERVAL = 0.03
SEARCH_TIMEOUT = 2.0
# The replies of a node without a quorum, and of a proxy that cannot reach its node.
FAILURE_STATUSES = (502, 503, 504)


class NodeProber:
    """Checks whether the `nodes` answer and reach a quorum."""

    def __init__(self, http: httpx.Client, nodes: NodeList) -> None:
        self.http = http
        self.nodes = nodes

    def probe_node(self, node_index: int, timeout: float) -> bool:
        try:
            response = self.http.get(self.nodes.urls[node_index] + PROBE_PATH, timeout=timeout)
        except (httpx.TransportError, RuntimeError):  # The latter if the client has been closed.
            return False
        return response.status_code not in FAILURE_STATUSES and not self.nodes.is_foreign(
            node_index, response.headers.get(HISTORY_ID_HEADER)
        )

    def find_healthy_node(self, failed_index: int, timeout: float) -> int | None:
        """Returns the first node other than `failed_index` that passes a probe within `timeout`.

        The next URL is probed first. The others follow in random order, so that the clients of a
        failed zone spread over the remaining nodes.
        """
        node_indexes = self.nodes.list_other_indexes(failed_index)
        if not node_indexes:
            return None
        node_indexes[1:] = random.sample(node_indexes[1:], len(node_indexes) - 1)
        deadline = time.monotonic() + timeout
        healthy_indexes: queue.SimpleQueue[int] = queue.SimpleQueue()
        is_finished = threading.Event()

        def get_remaining_time() -> float:
            return max(deadline - time.monotonic(), 0)

        def wait_until_healthy(node_index: int) -> None:
            while not self.probe_node(node_index, max(get_remaining_time(), PROBE_TIMEOUT)):
                if is_finished.wait(PROBE_RETRY_DELAY):
                    return
            healthy_indexes.put(node_index)

        try:
            for probe_count, node_index in enumerate(node_indexes, 1):
                if not get_remaining_time() or not start_thread(wait_until_healthy, node_index):
                    return None
                if probe_count.bit_count() == 1:
                    with suppress(queue.Empty):
                        return healthy_indexes.get(timeout=FAN_OUT_INTERVAL)
            return healthy_indexes.get(timeout=get_remaining_time())
        except queue.Empty:
            return None
        finally:
            is_finished.set()


def start_thread(target: Callable[..., None], *arguments: object) -> bool:
    """Returns whether the thread has started. Python 3.12.0 to 3.12.2 start none at exit."""
    try:
        threading.Thread(target=target, args=arguments, name="gyre-probe", daemon=True).start()
    except RuntimeError:
        return False
    return True


class NodeMonitor:
    """Watches the requests to the node at `node_index`, as long as there are any."""

    def __init__(self, prober: NodeProber, node_index: int) -> None:
        self._prober = prober
        self._node_index = node_index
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
        self.start_probes()
        try:
            yield
        finally:
            # The garbage collector can close a stream on a thread that holds the lock.
            del self._progress_times[request]

    def start_probes(self) -> None:
        """Starts the thread unless it runs, or there is no other node."""
        with self._lock:
            if not self._is_running and len(self._prober.nodes.urls) > 1:
                self._is_running = start_thread(self._run_probes)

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
                if not progress_times or self._prober.http.is_closed:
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
        if self._prober.probe_node(self._node_index, PROBE_TIMEOUT):
            return False
        healthy_index = self._prober.find_healthy_node(self._node_index, SEARCH_TIMEOUT)
        # The search may have waited for an election, so another probe measures the usual latency.
        started_at = time.monotonic()
        if healthy_index is None or not self._prober.probe_node(healthy_index, SEARCH_TIMEOUT):
            return False
        timeout = max(2 * (time.monotonic() - started_at), PROBE_TIMEOUT)
        return not self._prober.probe_node(self._node_index, timeout)

    def _interrupt_requests(self) -> None:
        with self._lock:
            for connection in self._sockets:
                # `SSLSocket.shutdown` would also discard the TLS state that another thread uses.
                with suppress(OSError):
                    socket.socket.shutdown(connection, socket.SHUT_RDWR)
