# A link to a part file lost the part's partition directories

**Found by** an independent model tester.

**How it showed.** A link to `event=unfollow/part-0.csv` loaded follows, and one into `type=Undirected` loaded half of the edges, with exit status 0.

**Cause.** Only links to directories were resolved, and only to their final target.

**Fix.** The links of a file or directory are followed one at a time, and the partitions of each step count. The canonical path alone would miss a part that is itself a link into a content store.

**Test:** `link_to_a_file_has_the_partitions_of_each_target`.
