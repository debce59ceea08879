import os
import signal
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import msgspec
import pytest
from support import wait_until

import gyre
from gyre._liveness import NodeProber
from gyre._membership import NodeList
from gyre._transport import Transport


def test_request_leaves_a_frozen_node_without_a_timeout(
    urls: list[str], caplog: pytest.LogCaptureFixture
) -> None:
    caplog.set_level("INFO", "gyre")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        frozen_url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with gyre.Client([frozen_url, urls[0]], request_timeout=60) as client:
            assert client.get_snapshot().epoch == 0
    assert f"{frozen_url}: Server disconnected" in caplog.text


@contextmanager
def run_mock_node(
    status: int, probe_delay: float = 0, reply_delay: float = 0, headers: bytes = b""
) -> Iterator[str]:
    """Yields the URL of a node that answers every request with `status` and `headers`."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            time.sleep(probe_delay if self.path.startswith("/healthz") else reply_delay)
            with suppress(OSError):
                self.wfile.write(b"HTTP/1.0 %d Mock\r\n%s\r\n{}" % (status, headers))

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@contextmanager
def run_failed_node(fault: str) -> Iterator[str]:
    if fault == "without_quorum":
        with run_mock_node(503) as url:
            yield url
        return
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        if fault == "paused":
            listener.listen()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize("fault", ["killed", "paused", "without_quorum"])
def test_request_leaves_a_failed_zone_within_two_seconds(urls: list[str], fault: str) -> None:
    with ExitStack() as stack:
        failed_urls = [stack.enter_context(run_failed_node(fault)) for _ in range(20)]
        client = stack.enter_context(gyre.Client([*failed_urls, *urls], retry_timeout=5))
        started_at = time.monotonic()
        assert client.get_snapshot().epoch == 0
        assert time.monotonic() - started_at < 2


@pytest.mark.parametrize("probe_delay", [0, 0.4])
def test_long_poll_stays_on_its_node(probe_delay: float, caplog: pytest.LogCaptureFixture) -> None:
    caplog.set_level("INFO", "gyre")
    with ExitStack() as stack:
        urls = [stack.enter_context(run_mock_node(200, probe_delay, 2.5)) for _ in range(6)]
        transport = Transport(urls, None, None, request_timeout=10, retry_timeout=5)
        stack.callback(transport.close)
        assert transport.request("status", dict[str, int]) == {}
    assert "retrying" not in caplog.text


def test_subscription_continues_on_a_member_that_was_not_given(timed_urls: list[str]) -> None:
    with gyre.Client(timed_urls[0], retry_timeout=30) as client:
        pid, summaries, epochs = client.get_status().nodes[0].pid, client.subscribe(0), []
        assert pid is not None

        def has_other_nodes() -> bool:
            epochs.append(next(summaries).epoch)
            return len(client._transport.nodes.urls) == len(timed_urls)

        wait_until(has_other_nodes)
        os.kill(pid, signal.SIGSTOP)
        try:
            with gyre.Client(timed_urls[1]) as other_client:
                last_epoch = other_client.get_snapshot().epoch + 10
            while epochs[-1] < last_epoch:
                epochs.append(next(summaries).epoch)
        finally:
            os.kill(pid, signal.SIGCONT)
        assert epochs == list(range(last_epoch + 1))


def test_reported_address_of_another_cluster_is_not_used(urls: list[str]) -> None:
    member = {"http_address": urls[0].removeprefix("http://"), "state": "up", "role": "mixed"}
    status_json = msgspec.json.encode({"has_quorum": True, "nodes": [member]})
    with httpx.Client(trust_env=False) as http, run_failed_node("killed") as given_url:
        actual_id = http.get(f"{urls[0]}/healthz").headers["Gyre-History-Id"]
        prober = NodeProber(http, NodeList([given_url]))
        for history_id, timeout, expected_index in [("other", 0.5, None), (actual_id, 60, 1)]:
            prober.nodes.update_members(status_json, history_id)
            assert prober.find_healthy_node(0, timeout) == expected_index


def test_no_request_takes_effect_on_another_cluster_at_a_member_address(
    urls: list[str], timed_urls: list[str]
) -> None:
    with gyre.Client(urls[0]) as client, gyre.Client(timed_urls[0]) as other_client:
        history_id = httpx.get(f"{urls[0]}/healthz", trust_env=False).headers["Gyre-History-Id"]
        address = timed_urls[0].removeprefix("http://")
        member = {"http_address": address, "state": "up", "role": "mixed"}
        status_json = msgspec.json.encode({"has_quorum": True, "nodes": [member]})
        client._transport.nodes.update_members(status_json, history_id)
        client._transport.node_selection.index = 1
        client.apply_view("moved-address", "in_degree > 0")
        assert client._transport.node_selection.index == 0
        try:
            assert "moved-address" in [view.name for view in client.list_views()]
            assert "moved-address" not in [view.name for view in other_client.list_views()]
        finally:
            client.drop_view("moved-address")


def test_client_returns_from_a_member_that_refuses_its_token(urls: list[str]) -> None:
    history_id = httpx.get(f"{urls[0]}/healthz", trust_env=False).headers["Gyre-History-Id"]
    headers = f"Gyre-History-Id: {history_id}\r\n".encode()
    with run_mock_node(401, headers=headers) as url, gyre.Client(urls[0]) as client:
        member = {"http_address": url.removeprefix("http://"), "state": "up", "role": "mixed"}
        status_json = msgspec.json.encode({"has_quorum": True, "nodes": [member]})
        client._transport.nodes.update_members(status_json, history_id)
        client._transport.node_selection.index = 1
        assert client.get_snapshot().epoch == 0
