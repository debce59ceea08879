"""Starts `gyre` processes and a fault-injecting proxy."""

import os
import random
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Literal

import httpx

import gyre

GYRE_BINARY = Path(os.environ.get("GYRE_BINARY", Path(__file__).parents[3] / "target/debug/gyre"))
PEER_PORT_OFFSET = 1000
CLUSTER_SIZE = 3


def find_free_port() -> int:
    """Returns a value for `--port`, below the ports of other test suites."""
    while True:
        port = random.SystemRandom().randrange(20_000, 26_990)
        with suppress(OSError), ExitStack() as stack:
            for index in range(CLUSTER_SIZE):
                for offset in (0, PEER_PORT_OFFSET):
                    stack.enter_context(socket.socket()).bind(("127.0.0.1", port + index + offset))
            return port


@contextmanager
def run_gyre(directory: Path, arguments: str, binary: Path = GYRE_BINARY) -> Iterator[None]:
    assert binary.exists(), f"{binary} does not exist: run cargo build or set GYRE_BINARY"
    # The signal stops the process if the tests are killed.
    command = ["setpriv", "--pdeathsig=KILL", str(binary), *arguments.split()]
    with subprocess.Popen(command, cwd=directory) as process:
        try:
            yield
        finally:
            process.terminate()


@contextmanager
def run_cluster(
    directory: Path, interval_ms: int, binary: Path = GYRE_BINARY
) -> Iterator[list[str]]:
    """Yields the URLs of a new cluster once it can survive a failure."""
    port = find_free_port()
    urls = [f"http://127.0.0.1:{port + index}" for index in range(CLUSTER_SIZE)]
    (directory / "job.toml").write_text(f"[epochs]\ninterval_ms = {interval_ms}\n")
    with run_gyre(directory, f"up --workers-per-node 1 --port {port} --job job.toml", binary):
        with gyre.Client(urls) as client:
            # Unlike `wait_for_epoch`, this waits for an epoch of any job.
            client.get_result("any", 0)
            wait_until(lambda: client.get_status().redundancy == "full")
        yield urls


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "condition is still false after 60 s"
        time.sleep(0.05)


Fault = Literal["none", "truncate"] | tuple[int, bytes]
"""Passes the node's reply, cuts it in half, or replaces it with a status and body."""


class FaultProxy(ThreadingHTTPServer):
    """Forwards requests to `target_url`, and applies one entry of `faults` to each reply."""

    def __init__(self, target_url: str) -> None:
        super().__init__(("127.0.0.1", 0), _ProxyHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.faults: list[Fault] = []
        self.http = httpx.Client(base_url=target_url, timeout=60, trust_env=False)
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        self.http.close()
        super().server_close()


class _ProxyHandler(BaseHTTPRequestHandler):
    server: FaultProxy

    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {"Content-Type": self.headers.get("Content-Type", "text/plain")}
        reply = self.server.http.request(self.command, self.path, content=body, headers=headers)
        fault = self.server.faults.pop(0) if self.server.faults else None
        status, content = fault if isinstance(fault, tuple) else (reply.status_code, reply.content)
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.send_header("Retry-After", "0")
        self.end_headers()
        self.wfile.write(content[: len(content) // 2] if fault == "truncate" else content)

    def do_POST(self) -> None:
        self.do_GET()

    do_PUT = do_DELETE = do_POST  # noqa: N815
