import socket

import pytest

import gyre


def test_request_leaves_a_frozen_node_without_a_timeout(
    urls: list[str], caplog: pytest.LogCaptureFixture
) -> None:
    caplog.set_level("INFO", "gyre")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        frozen_url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with gyre.Client([frozen_url, urls[0]], request_timeout=60) as client:
            assert client.get_snapshot().epoch == 0
    assert f"{frozen_url}: Server disconnected" in caplog.text
