# An error of a job or a candidate ended its node, and spread by failover

**Found by** independent testers of users' jobs, of limits, and of leads from a reading of the code.

**Reproductions:** `jobs/checkpoint-panic-kills-nodes`, `leads/job-code-outside-run-ends-nodes`, `leads/candidate-build-error-ends-nodes`,
`stress/deployment-crashes-all-nodes`, `stress/epochs-in-flight-panics`.

Only `Operator::run` and the routing functions were inside a catch. Any other panic of the job's code reached the supervisor, which ended the node. The next
host of the worker did the same, and two hosts were the quorum.

Every entry point of `WorkerService` is now wrapped in `run_action`, which records a panic as a failure of the job. The catches further inside only add the
operator's name. Errors of the device stay fatal.

| How it showed | Fix | Test |
|---|---|---|
| A panic in `checkpoint` ended node after node. So would one in a deferred change, on the store's thread. | The worker is retried once, then runs without further checkpoints and stops | `failed_checkpoint_stops_the_worker_and_complete_epochs_stay_readable` |
| Likewise unread input, `retire_epoch`, and a destructor | The worker stops before the epoch | `broken_contract_or_failed_retirement_stops_the_worker_before_its_epoch` |
| Likewise the construction of the graph, and a restore | A failure that does not lower the worker's limits would repeat, so the worker stops without an instance | `failed_build_or_restore_stops_the_worker_and_keeps_its_checkpoint` |
| One read whose cursor decoded to NaN ended all nodes | The query gets 500. It does not count as a failure, and the instance stays. | `panic_of_a_query_fails_only_that_query` |
| A candidate that two hosts could not configure ended them at each start | The worker reports a failure, which aborts the deployment. The validating node replies 400. | `job_version_that_cannot_be_configured_stops_the_worker` |
| 256 new threads exhausted `RLIMIT_DATA`, at each start | A worker without a thread is reported and retried. A candidate starts only if the limits leave 16 MiB per worker. | `deployment_whose_threads_exceed_the_data_limit_is_aborted` |
| `max_epochs_in_flight=65` made every worker panic | The option is refused, and so is `max_rounds_per_epoch=0` | `invalid_overrides_are_rejected` |

The first five tests are in `gyre-execution/tests/recovery/job_failures.rs`.

## Rejected designs

- **Stopping before the epoch of a failed checkpoint.** A checkpoint is written after its epoch, so that epoch and those in flight may be complete, and would be unreadable.
- **Treating a rejected checkpoint as corrupt.** One wrong build would delete good copies. The failed worker also closes its session, because a store serves no other node
  during a restore.
- **Restoring after a query's panic.** A reader could then stall the job.
- **Only catching a failed spawn.** By then the address space is full, and the next allocation of any thread aborts the process.
- **Counting only the stacks.** The reproduction passed, but nodes still aborted under limits of 1.3 to 2.2 GiB. An empty worker maps about 11 MiB, of which 2 MiB are its stack.

## Cost and limits

- A panic of Gyre's own code in the Worker service now also stops only the worker, after one retry, and needs a restart of the node instead of causing one.
- A worker that can be built on some hosts only stays on a host where it cannot, until that node is fixed or stopped.
- If `retire_epoch` panics on a worker other than 0, its epoch can be complete and unreadable there.
- A stack overflow or an abort does not unwind, and is [another bug](job-crash-ends-nodes.md).
