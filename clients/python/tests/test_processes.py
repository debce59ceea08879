"""Producers and clients across forks, signals and the end of a process."""

import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

import gyre

PREAMBLE = """
import multiprocessing, os, sys, threading, time
import gyre

client = gyre.Client(sys.argv[1])
context = multiprocessing.get_context("fork")

def run_worker(target):
    worker = context.Process(target=target)
    worker.start()
    worker.join()
    sys.exit(worker.exitcode)

def queue_events(producer):
    producer.send_all(gyre.Follow(1, target) for target in range(1000))
"""


def run_program(
    urls: list[str], program: str, preamble: str = PREAMBLE
) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-c", preamble + textwrap.dedent(program), ",".join(urls)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def count_saved_events(client: gyre.Client) -> int:
    """Seals the open epoch and returns its event count."""
    return client.wait_for_epoch(client.seal_epoch()).summary.event_count


@pytest.mark.parametrize(
    "program",
    [
        "run_worker(lambda: queue_events(client.create_producer()))",
        "with client: queue_events(client.create_producer())",
        "run_worker(lambda: threading.Timer(1, queue_events, [client.create_producer()]).start())",
        """
        from concurrent.futures import ThreadPoolExecutor
        def run_task():
            queue_events(client.create_producer())
        ThreadPoolExecutor().submit(run_worker, run_task).exception()
        """,
        """
        producers = []
        os.register_at_fork(after_in_child=lambda: producers.append(client.create_producer()))
        run_worker(lambda: queue_events(producers[0]))
        """,
    ],
)
def test_queue_is_saved_at_exit(client: gyre.Client, urls: list[str], program: str) -> None:
    result = run_program(urls, program)
    assert (result.returncode, count_saved_events(client)) == (0, 1000), result.stderr


requires_threads_at_exit = pytest.mark.skipif(
    (3, 12) <= sys.version_info < (3, 12, 3), reason="these versions start no thread at exit"
)

# The handler is registered before the import of `gyre`, so it runs after that module's handlers.
EXIT_HANDLER_PREAMBLE = """
import atexit, sys

def create_producer():
    import gyre
    return gyre.Client(sys.argv[1]).create_producer()

@atexit.register
def queue_events():
    (producer or create_producer()).send_all([event] * 1000)

producer, event = None, {"type": "follow", "source": 1, "target": 2}
"""


@requires_threads_at_exit
@pytest.mark.parametrize("program", ["", "import gyre", "producer = create_producer()"])
def test_queue_of_an_exit_handler_is_saved(
    client: gyre.Client, urls: list[str], program: str
) -> None:
    result = run_program(urls, program, EXIT_HANDLER_PREAMBLE)
    assert (result.returncode, count_saved_events(client)) == (0, 1000), result.stderr


@requires_threads_at_exit
def test_error_in_the_queue_of_an_exit_handler_sets_the_exit_status(urls: list[str]) -> None:
    result = run_program(urls, "import gyre; event['type'] = 'unknown'", EXIT_HANDLER_PREAMBLE)
    assert result.returncode == 1
    assert 'got "unknown"' in result.stderr


@requires_threads_at_exit
def test_exit_handler_of_a_spawned_worker_is_saved(
    client: gyre.Client, urls: list[str], tmp_path: Path
) -> None:
    program = """
        import atexit, multiprocessing, sys
        import gyre

        def register_handler(url):
            producer = gyre.Client(url).create_producer()
            atexit.register(producer.send_all, [gyre.Follow(1, target) for target in range(1000)])

        if __name__ == "__main__":
            context = multiprocessing.get_context("spawn")
            worker = context.Process(target=register_handler, args=sys.argv[1:])
            worker.start()
            worker.join()
            sys.exit(worker.exitcode)
    """
    # A spawned worker imports the main module, so that must be a file.
    (tmp_path / "main.py").write_text(textwrap.dedent(program))
    subprocess.run([sys.executable, tmp_path / "main.py", urls[0]], check=True, timeout=120)
    assert count_saved_events(client) == 1000


def test_queue_is_saved_if_no_thread_can_start(client: gyre.Client, urls: list[str]) -> None:
    program = """
        def refuse_thread(thread):
            raise RuntimeError("can't create new thread at interpreter shutdown")

        producer = client.create_producer()
        threading.Thread.start = refuse_thread
        queue_events(producer)
    """
    # Only a client with several distinct URLs starts a probe thread.
    result = run_program([urls[0], urls[0].replace("127.0.0.1", "localhost")], program)
    assert (result.returncode, count_saved_events(client)) == (0, 1000), result.stderr


def test_producer_is_created_if_no_thread_can_start(client: gyre.Client, urls: list[str]) -> None:
    """Python 3.12.0 to 3.12.2 refuse threads in an exit handler."""
    program = """
        def refuse_thread(thread):
            raise RuntimeError("can't create new thread at interpreter shutdown")

        threading.Thread.start = refuse_thread
        queue_events(client.create_producer())
    """
    result = run_program(urls, program)
    assert (result.returncode, count_saved_events(client)) == (0, 1000), result.stderr


def test_unreported_error_sets_the_exit_status(urls: list[str]) -> None:
    result = run_program(urls, "client.create_producer().send({'type': 'unknown'})")
    assert result.returncode == 1
    assert 'got "unknown"' in result.stderr


def test_inherited_producer_raises(client: gyre.Client, urls: list[str]) -> None:
    program = "producer = client.create_producer(); run_worker(lambda: queue_events(producer))"
    result = run_program(urls, program)
    assert (result.returncode, count_saved_events(client)) == (1, 0)
    assert "after the fork" in result.stderr


def test_forked_workers_get_their_own_replies(urls: list[str]) -> None:
    program = """
        snapshot = client.get_snapshot()
        def get_account_id(account):
            return snapshot.get_account(account).account
        with context.Pool(4) as pool:
            assert pool.map(get_account_id, range(1000)) == list(range(1000))
    """
    result = run_program(urls, program)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("action", ["raise KeyboardInterrupt", "producer.close()"])
def test_signal_handler_at_any_line_loses_nothing(urls: list[str], action: str) -> None:
    # A trace function stands in for the handler, so that every position is tried.
    program = f"""
        def trace(frame, event, argument):
            global remaining_count
            remaining_count -= 1
            if remaining_count == 0:
                {action}
            return trace

        remaining_count, position = 0, 0
        while remaining_count <= 0:
            remaining_count = position = position + 1
            producer = client.create_producer(batch_bytes=1)
            producer.send_atomically([], cursor="queued")
            sys.settrace(trace)
            try:
                producer.send_atomically([])
                producer.close()
            except (KeyboardInterrupt, ValueError):
                pass
            sys.settrace(None)
            producer.close()
            assert producer.cursor == "queued", position
        assert position > 20
    """
    result = run_program(urls, program)
    assert result.returncode == 0, result.stderr
