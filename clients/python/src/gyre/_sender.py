"""The queue of a producer, and the thread that saves it.

Callers hold no lock. A signal handler can run between any two of their instructions, and may raise
or close the producer, so they only use `queue.SimpleQueue`, whose methods are atomic and reentrant.
"""

import atexit
import os
import sys
import threading
import traceback
from collections.abc import Callable
from multiprocessing import parent_process
from multiprocessing.util import Finalize, register_after_fork
from queue import Empty, SimpleQueue

from gyre.errors import GyreError

# A finalizer with a lower priority runs later, and those of `multiprocessing` have -100 or more.
EXIT_PRIORITY = -1000


class _Barrier:
    """A position in the queue for which one caller waits."""

    def __init__(self, *, awaits_receipt: bool, is_last: bool = False) -> None:
        self.awaits_receipt = awaits_receipt
        self.is_last = is_last
        self.wakeups: SimpleQueue[None] = SimpleQueue()


_Entry = tuple[bytes, str | None] | _Barrier


class Sender:
    """Calls `save_batch` with the queued lines and their last cursor, one batch at a time."""

    def __init__(
        self,
        name: str,
        batch_bytes: int,
        save_batch: Callable[[bytes, str | None], None],
        close_connections: Callable[[], None],
    ) -> None:
        self._name = name
        self._batch_bytes = batch_bytes
        self._save_batch = save_batch
        self._close_connections = close_connections
        self._pid = os.getpid()
        self._queue: SimpleQueue[_Entry] = SimpleQueue()
        # An estimate, because threads update it without a lock.
        self._queued_bytes = 0
        self._error: Exception | None = None
        self._is_closed = False
        self._is_stopped = False
        # Without a thread, each waiting caller saves the queue while it holds this lock.
        self._caller_lock: threading.RLock | None = None
        try:
            threading.Thread(target=self._save_queue, name="gyre-producer", daemon=True).start()
        except RuntimeError as error:
            # Python 3.12.0 to 3.12.2 start no thread in an exit handler.
            if "interpreter shutdown" not in str(error):
                raise
            self._caller_lock = threading.RLock()
        _open_senders.setdefault(self._pid, set()).add(self)

    def enqueue(self, lines: bytes, cursor: str | None) -> None:
        """Queues `lines`, which stay in one batch. Blocks while a full batch is waiting."""
        if self._queued_bytes and self._queued_bytes + len(lines) > self._batch_bytes:
            self._wait_for(_Barrier(awaits_receipt=False))
        self._check_state()
        if not self._is_closed:
            self._queued_bytes += len(lines)
            self._queue.put((lines, cursor))
        # Another thread or a signal handler may have closed the producer in between.
        if self._is_closed:
            raise ValueError(f"producer {self._name!r} is closed")

    def flush(self) -> None:
        """Waits until everything that is queued has been saved."""
        self._wait_for(_Barrier(awaits_receipt=True))

    def close(self) -> None:
        """Flushes the queue and stops the thread."""
        self._is_closed = True
        self._wait_for(_Barrier(awaits_receipt=True, is_last=True))
        _open_senders[self._pid].discard(self)

    def _check_state(self) -> None:
        if self._pid != os.getpid():
            raise GyreError(
                f"producer {self._name!r} belongs to process {self._pid}; "
                "create each producer after the fork"
            )
        if self._error is not None:
            # The program learns of the error here, so it does not affect the exit status.
            _open_senders[self._pid].discard(self)
            raise self._error

    def _wait_for(self, barrier: _Barrier) -> None:
        self._check_state()
        self._queue.put(barrier)
        if self._caller_lock is not None:
            with self._caller_lock:
                if not self._is_stopped:
                    self._save_queue()
        if not self._is_stopped:
            barrier.wakeups.get()
        self._check_state()

    def _save_queue(self) -> None:
        barriers: list[_Barrier] = []
        try:
            if not self._send_batches(barriers):
                return
        except Exception as error:
            self._error = error
        self._is_stopped = True
        while (entry := self._poll_entry()) is not None:
            if isinstance(entry, _Barrier):
                barriers.append(entry)
        for barrier in barriers:
            barrier.wakeups.put(None)
        self._close_connections()

    def _poll_entry(self) -> _Entry | None:
        try:
            return self._queue.get_nowait()
        except Empty:
            return None

    def _send_batches(self, barriers: list[_Barrier]) -> bool:
        """Returns `True` after the last batch, or `False` if a caller has emptied the queue.

        `barriers` holds those that wait for the current batch.
        """
        entry: _Entry | None = None
        while True:
            body, cursor, has_entries = bytearray(), None, False
            entry = entry or (self._poll_entry() if self._caller_lock else self._queue.get())
            if entry is None:
                return False
            while entry is not None:
                if isinstance(entry, tuple):
                    if body and len(body) + len(entry[0]) > self._batch_bytes:
                        break
                    body += entry[0]
                    cursor, has_entries = cursor if entry[1] is None else entry[1], True
                elif entry.awaits_receipt:
                    barriers.append(entry)
                else:
                    self._queued_bytes = 0
                    entry.wakeups.put(None)
                entry = self._poll_entry()
            if entry is None:
                self._queued_bytes = 0
            if has_entries:
                self._save_batch(bytes(body), cursor)
            if any(barrier.is_last for barrier in barriers):
                return True
            while barriers:
                barriers.pop().wakeups.put(None)


# The senders whose outcome the program has not seen, by the id of the process that runs them.
_open_senders: dict[int, set[Sender]] = {}


def _close_at_exit() -> None:
    is_worker = parent_process() is not None
    try:
        # Some versions finalize a worker before they join its threads, which may still send events.
        if is_worker and threading.main_thread().is_alive():
            threading._shutdown()  # type: ignore[attr-defined]
    finally:
        # Later exit handlers may send events, also in a spawned worker, so the senders stay open.
        _save_queues(Sender.flush)


def _save_queues(save_queue: Callable[[Sender], None]) -> None:
    has_failed = False
    for sender in _open_senders.get(os.getpid(), set()).copy():
        try:
            save_queue(sender)
        except BaseException:
            traceback.print_exc()
            has_failed = True
    if has_failed:
        # Python ignores the exceptions of an exit handler, and would exit with status 0.
        try:
            print("gyre: queued events were not saved at exit", file=sys.stderr, flush=True)
            sys.stdout.flush()
        finally:
            os._exit(1)


class _ExitHook:
    """Saves the queues after the last `atexit` handler, whatever the order of registration.

    `atexit` releases its handlers after it has called them all, while daemon threads still run. It
    also releases, without a call, a handler that was registered during the exit or before the start
    of a forked worker. The worker still needs its senders, so only a called hook closes them.
    """

    def __init__(self) -> None:
        self._is_called = False

    def __call__(self) -> None:
        self._is_called = True

    def __del__(self) -> None:
        _save_queues(Sender.close if self._is_called else Sender.flush)


def _register_finalizer(*_: object) -> None:
    """Unlike `atexit`, a finalizer also runs when a worker of `multiprocessing` ends."""
    Finalize(None, _close_at_exit, exitpriority=EXIT_PRIORITY)


atexit.register(_ExitHook())
# A finalizer is valid in one process, and a worker drops those from before its start.
_register_finalizer()
register_after_fork(_register_finalizer, _register_finalizer)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_register_finalizer)
