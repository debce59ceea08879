# `query --provisional` printed an estimate without a label

**Found by** an independent model tester of the clients.

**Symptom.** The estimate for a key of a named result looked exactly like a complete result.

**Cause.** Both used the same formatting of values.

**Fix.** The first line has the epoch, the word `provisional`, and the iteration if a loop is producing the result.

**Test.** The check of `query values 12 --provisional` in `gyre-job-tests`, which had expected the unlabeled output.
