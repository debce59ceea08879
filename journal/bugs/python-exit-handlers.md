# The Python client lost its queue in two kinds of exit

An independent model tester of the clients and connectors found both. Neither needs a fault.

| Reproduction | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `python-late-exit-handler-loses-queue` | The events of an `atexit` handler that was registered before `import gyre` were lost, with status 0 | The senders were closed once, and later handlers ran after that | The finalizer of a main process only flushes. The senders close when `atexit` releases its handlers, after the last call. | `test_queue_of_an_exit_handler_is_saved`, `test_error_in_the_queue_of_an_exit_handler_sets_the_exit_status` |
| `python-312-exit-loses-queue` | The queue was lost with status 1 on Python 3.12.0 to 3.12.2 | These versions start no thread at exit, and the sender took the probe thread's `RuntimeError` for a permanent error | The request is sent without a probe | `test_queue_is_saved_if_no_thread_can_start` |

The first fix also covers a handler that uses an existing producer, such as `logging.shutdown`, and one that imports `gyre` itself. It relies on CPython's
`atexit`, and was tested on 3.11, 3.12.2 and 3.14.

**Rejected:** a flush in every late `send`. `logging.shutdown` holds its handler's lock, which the sender's thread needs to log a request, so that can deadlock.

**Cost:** without a probe, a hung node is left only after `request_timeout`. On Python 3.12.0 to 3.12.2, an exit handler still cannot create a producer: the call raises `RuntimeError`, and nothing is queued.

An independent model tester of this fix found that a spawned worker lost the events of its exit handlers, because its finalizer had closed the producers before they ran (6 of 6 runs).
The finalizer now only flushes. The test is `test_exit_handler_of_a_spawned_worker_is_saved`.
