# A request fails before its node does

## Problem

Replies shared 1/32 of the memory limit, but one request may need 250 MB within the documented limits. So the budget [granted everything to its sole holder](bugs/requests-exceed-memory-limit.md).

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Refuse above the fixed share | A node of 4 GiB would refuse the largest queries while it is empty. |
| Rely on the overflow | It counts as used memory, so a read refuses input. `RLIMIT_AS` and a full disk have none. |
| Count each request's allocations in the allocator | A request moves between threads and frees what others allocated, and an allocation cannot fail. |
| Only the free memory, without a share | A full node could answer nothing, and take no unfollows. |
| **A fixed share, and loans from the free memory** | |

## Design

- Replies, downloads, collected changes, batches and other bodies each have a share. Readers therefore cannot use up that of input, which holds at least one batch of 16 MiB.
- Any byte beyond a share is borrowed from one ledger. It lends half of what is free below 76% of the limit: admission counts new memory twice, as resident and as growth, and refuses input from 80%.
- A measurement cannot tell how much of the loans is allocated yet. The true capacity lies between the free bytes and those plus the loans, so the ledger clamps its last estimate to that range.
  Subtracting the loans from each measurement would count them twice.
- A large request borrows all of its memory if it can, so that it delays no small one.
- A request that cannot grow ends and starts again with a larger reservation, as before. It gets 507 if it would not fit alone, and otherwise 429.
  After another large request it first waits two seconds, in which the allocator returns those pages. A download has then sent its status, and is cut off instead.
- Workers need no budget: they keep no state for a traversal, and each of their replies has at most 32,768 neighbors.

## Cost

A request that fitted by luck now gets 507: on a node above 76%, any that exceeds its share. The same holds for the changes of an epoch with very many moves; a subscriber then gets `changes_omitted`.

## What remains

- The charges are estimates per element, and no test compares each with the allocator.
- A download holds one batch of up to 16 MiB even if its share is smaller, so that a full node can be backed up.
- The changes since an empty epoch list all seeds without edges, 8 bytes each, without a charge.
- With one copy, the failover reserve can refuse input below 76%, and counts a running request.
