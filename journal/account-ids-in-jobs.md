# Account ids and seed events that misled their readers

**Rounded ids.** `bot-ring` published ids as JSON numbers, and `JSON.parse` changed 853 of 856.

| Option | Outcome |
|---|---|
| Write every `u64` of a result as a string | Counts and sums would become strings too |
| Write those above 2^53 as strings | A field's type would depend on its value |
| An optional wrapper | The shortest job would still be wrong |
| **The social streams yield a newtype** | Chosen. A job that only passes ids along is corrected by a rebuild, and one that computes with them gets a compile error. |

`AccountId` hashes and encodes as its `u64`, so checkpoints, digests and the owner of each row stay the same.
The reproduction `loop-stalls-with-rank-group` expects numbers, and passes once it expects the same ids as strings. The tests of the examples compare such rows under several layouts.

**Seed options.** `{"type":"add_seed","source":7,"set":"known_bad"}` made 7 a trusted seed. A seed event now refuses unknown fields, except the three that a download of events adds.
The log stores social events in binary, so saved input is not parsed again. Seed events are rare, and only they are parsed a second time.
