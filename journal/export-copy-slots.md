# An abandoned export holds a copy's slot for a bounded time

**Leads,** from a model's audit, which were checked only by reading the code.

- **The epoch's age** is not ignored: `get_retention_time` subtracts it before an export chooses between the workers, a copy and a rebuild.
- **A canceled request** frees its slot, because a separate task creates and deletes the copy.
- **A hedged or timed-out request** can leave a copy on an instance that the deletion misses. It expires after `COPY_LIFETIME_EPOCHS`, and until then another large export can get 429.
  No reply is wrong, because an instance without a filled copy answers with an error.
