# One burst left a backlog that never drained

**Found** by an independent model tester, on 200 machines and then on one.

**How it showed.** With rank on several worker groups, a pause of the producers for 4 s raised freshness from 0.9 s to about 12 s for as long as the load lasted.

**Cause and fix.** The seal timer waited for a large epoch, and so created the next one. It now [spaces its seals](../seal-pacing.md).

**Test:** `backlog_drains_in_every_pipeline`, in `gyre-input`.

**Cost.** A layout with `G` groups can have 16 × `G` sealed, incomplete epochs instead of 16. `max_pending_bytes` still bounds their input.
