# A panic in an HTTP handler closed the connection without a reply

**Found by** an independent model tester of the handling of a job's errors. **Reproduction:** `panic-in-http-handler-gets-no-reply`.

**How it showed.** With a key or event type whose `Deserialize` panics, or a row whose JSON `Serialize` does, a request got no reply
instead of 500.

**Cause.** These conversions run on the connection's task, and only spawned tasks mapped a panic to 500.

**Fix.** The connection catches a panic of any handler and replies with 500 `internal`. A subscription ends with that error as an event.
A batch whose parsing panics gets 500 as well, like its validation, because the fault is the job's.

**Test:** `handler_that_panics_replies_with_500`. The subscription uses the same function, and has no test of its own.
