# The tests that release 0.4.0 had weakened, or lacked

A model's review of release 0.4.0 listed sixteen weakened tests and gaps, as K70 to K85. [The earlier review](review-of-changed-tests.md) has their history.

| | What was weaker | State |
|---|---|---|
| K70 | The simulator excused three kinds of rollback | **Restored.** [All three exceptions are deleted](bugs/all-workers-roll-back.md), with the skipping that needed them. |
| K71 | The erasure tests paused between seals | **Restored** by `630f07a9`. An erasure has no candidate any more, and the tests seal continuously. |
| K72 | The slow disk's 3 s grew by any outlier sync, on selected seeds | **Restored** by `263605d6`, on [unselected seeds](handover-from-a-slow-disk.md#the-strict-limit-again). |
| K73 | Two expected failures got easier cases | **Restored.** The token's former case is fixed, and `member_that_has_missed_a_revocation_refuses_its_status_to_that_token` is an ordinary test. The hidden partition has a test of its stop, and an expected failure for the undetected case. |
| K74 | Expected failures left with their known issues | **Restored** as strict tests that need no root: the exact clone, the equal batch of a second writer, and the numeric header. The restart beside a down member has two in `gyre-log`. The scripts of `reproductions.toml` are still not strict. Foreign files at an upgrade from 0.2.0 have no expected failure: their logs name no owner, so no fix could make one pass. |
| K75 | The fake broker defaulted to `LogAppendTime` | **Restored** by `36209047`. One test runs both types. Tests of a merge by timestamps still pass `--assume`, which is their subject. |
| K76 | Lost coverage | **Restored, apart from two deliberate changes.** A chain's initial load also runs with the defaults, and K81 covers trending. `mass_that_changes_by_2_to_the_63_is_exact` has `i64::MIN` in a whole job of one worker, with a restore; only stored units reach it. Skipped batches no longer exist. Five nodes still wait for two that are down, and expiring tables keep their bound of 1.7; both are deliberate. |
| K77 | Memory tests were resized | **Kept.** Two reviews found them as strict. `full_nodes.rs` adds random loads on nearly full nodes. The margin of the hostile traffic was not measured again. |
| K78 | Failures under load | **Open.** The race in the restart's test is fixed. The four failures at a load of 250 left no output, and nobody has reproduced them. The tests still run without compilers beside them. |
| K80 | Seed 104550168 lost history | **Fixed** in the [product](bugs/clock-jumps.md); the check was right. The seed has another schedule now, so `stall_between_a_seal_and_its_summary_does_not_count_toward_max_age` scripts it, and fails if the age counts from the seal. |
| K81 | No test of the job merged runs | **Closed**, see below. |
| K82 | The simulator ran no erasure | **Closed** by `70cd43d1` and `8f0002eb`. No archived object is [overwritten](archive-replacements.md) any more. |
| K83 | The simulator had no proportional scale and no pause | **Closed** for those two, see below. Independent histories are no larger. |
| K84 | The model checks omit witnesses' choice, removals and joint configurations | **Closed** for [those three](metadata-witnesses.md#further-checks). A candidate's crash loop has a test. A silent copy's retained batches and a copy whose lag falls still run only in the controller's model. |
| K85 | The edge digest, and fuzz targets | The digest now [samples the stored lists](bugs/edge-digest-ignores-pairing.md). View conditions, Parquet and the social job's checkpoints have [fuzz targets](fuzzing.md#view-conditions-input-files-and-the-social-jobs-checkpoints). The last has run only for minutes. |

The review has no K79.

## The job after merges

`job_that_is_restored_from_merged_runs_equals_an_uninterrupted_one` saves the social job's checkpoints as real runs for 728 epochs, merges random ranges with and without an expiry,
and restores the worker at a quarter of the checkpoints. Every summary must equal that of a worker that never restores. Without [the fix of the merge](bugs/merge-revives-expired-records.md),
it fails at epoch 157 of its first seed, with a negative count. It has one worker and no views.

Its first version lost all ranks at a restore, which looked like a bug of the store. The test had not encoded the deltas' deferred changes, as the Store service does.

## The simulator

| Gap | Options | Choice |
|---|---|---|
| The proportional scale needs over 2^20 edges | A lower threshold for tests would add a setting to the job and the reference, and test other numbers. Random scenarios with such a graph would compute the reference for hundreds of epochs. | One script with manual seals and a dense graph of 2,089 accounts. It crosses the threshold in both directions in seven epochs, with a power loss in each but the first, once of all nodes and their checkpoints. It takes about 5 s. |
| Only the real allocator noticed the pause level | That allocator sleeps in real time | `set_near_limit` stands in for it. Every random shortage of `--limits` from 93% now pauses the node's workers, and a script requires that they stop and then continue exactly. |

The overflow and a wait inside an allocation still run only on real processes.
