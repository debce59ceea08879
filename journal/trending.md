# Trending without a hot key or a mass move

[Topic ids](trending-topic-ids.md) later replaced the byte log and the hash maps of this entry.

## The problem

One community holds over 99% of the authors, so partitioning by community puts all messages on one
worker. A message counts for the community that its author is in *now*, so two large communities that
merge and split in every epoch would move millions of counts each time.

## Decisions

- **Counts are per group, not per community.** A group is a whole small community or a stable cluster
  of a large one. A merge changes only the small replicated table from cluster to community name. The
  digest is linear, so each cluster keeps `sum(fnv(topic) * count)` and a rename multiplies it by
  another weight.
- **The top topics of several clusters come from the threshold algorithm.** A per-community count table
  would cost O(topics) at every merge. The stopping bound has to cover ties: an unread topic can reach
  the sum of the unread counts only by tying in every cluster, so its bytes follow the greatest of the
  unread topics. Without that, a million topics with count 1 would force a full scan.
- **Only the leaders are ordered.** A full ordered index costs two tree operations per change. The
  index holds only the topics before a cutoff, about the square root of their number, and is refilled by
  a scan. The cutoff is a (count, topic) pair and not a count, again because of ties.
- **The window is a byte log with one linked list per author,** not a map per author. A mention costs a
  few bytes beyond its topic, expiry is a sequential scan, and each epoch's segment is checkpointed once
  and deleted once. Moving an author walks the list.
- **Expiry is announced by the partition that received the messages.** An operator behind the exchange
  that ran in every epoch to look for expired messages would cost every idle epoch a second round.

## Profile

In a whole cluster, trending's own functions took 2% of the samples with 3,000-event epochs and 5 to 7% with
15,000 to 30,000. Looking up the group of each new author took 2% more. Most of it is cache misses.

Three changes were made together: topics of up to 22 bytes are copied, compared and hashed at a fixed
width (24 bytes instead of a 32-byte `SmallVec`), mentions and count changes bypass serde, and the lookups
of authors and their groups run as separate passes. Trending, group lookup, `hashbrown` and `postcard`
together went from 9.9% to 8.8% of the samples, while rank went from 18% to 21% (10M edges, 30,000-event
epochs, one 2-second profile each on a busy machine, with other commits in between). So the gain is about
1% of the cluster's time, too small to see in throughput, and the changes were not timed separately. The
guess that serde was the cost was wrong: it had under 2%. A smaller `Group` was not tried.
