# The Python client lost events across a fork, an interrupt or an exit

**Found by** an independent model tester of the clients.

**Reproductions:** `clients/python-fork-swaps-cursors`, `clients/python-fork-swaps-replies`, `clients/python-fork-close-loses-events`,
`clients/python-close-after-interrupt`, `clients/python-interrupt-leaks-lock`, `clients/python-exit-loses-queue`.

| How it showed | Cause | Fix |
|---|---|---|
| Forked workers got each other's rows and cursors | They shared the parent's keep-alive socket | Connection pools are kept by process id. An inherited stream raises before its next read. |
| An inherited producer accepted events and saved none | Its thread does not exist in the child, and `close` only joined it | Every call raises in another process. Continuing there would give two writers one sequence. |
| A second `close` returned early after Ctrl-C | An interrupted `Thread.join` marks the thread as stopped before Python 3.13 | `close` waits for a barrier that the thread releases after the last receipt |
| Ctrl-C, or `close` in a signal handler, deadlocked | `Condition` is partly Python code, so an exception could leave its lock held | Callers hold no lock and use only `SimpleQueue`. Each producer has its own pool, whose lock no other thread takes. |
| The queue was dropped at exit, with status 0 | Workers of `multiprocessing` skip `atexit`; `Client.close` closed the producer's pool; exit handlers cannot fail | One `multiprocessing` finalizer closes all producers in both kinds of process, and exits with 1 after an error that the program has not seen |

A thread that is not a daemon would also be joined in a worker, but it cannot know whether an exit handler will still send events.

An independent test of the fix found two faults at a worker's exit. The finalizer ran before the worker's other threads had ended, and closed their producers; it joins them first.
A finalizer from before `Process.run` was dropped; it is registered again after each fork. A second test found that joining can raise in a worker that an executor's thread has forked; the queues are saved regardless. All three are cases of `test_queue_is_saved_at_exit`.

**Tests:** `clients/python/tests/test_processes.py`. Every case failed before its fix. One runs a handler at every line of `send_atomically` and `close`.

**Cost:** one more connection per producer. After a failed save at exit, the exit handlers that were registered before `multiprocessing` was imported do not run.
