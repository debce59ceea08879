# A candidate as fast as its input stays pending (open)

**Found by** the simulator: `--seed 330035 --profile sequential --deploy` waited 90 s for the end of a deployment. Any change of the schedule may
move the failure to another seed.

## Cause

With epochs of 20 ms and two in flight, the candidate's checkpoints trailed the active ones by about 300 to 340 epochs throughout.
`ProgressMonitor` aborts only after two successive periods that do not reduce the lag, so a lag that fluctuates can outlast `catch_up_timeout`,
here 25 s, many times. 0.2.0 has the same rule. The active deployment continued.

## State

No fix was tried. A minimum reduction per period would abort slow candidates that do catch up, and a comparison with the lowest lag so far would
abort a fast one after an outage. The expected failure is `candidate_whose_lag_only_oscillates_is_aborted`.
