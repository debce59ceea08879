# Two more rewrites trusted an unverified read

Found by a model's audit of every rewrite outside the log's storage, after [an erasure lost input](erasure-destroys-archived-input.md). Neither was seen on a running cluster.

| Rewrite | Finding | Fix | Test |
|---|---|---|---|
| Owner labels, at an upgrade from 0.1.0 or 0.2.0 | The whole first sector was written back, but only its header was verified | Only the header is written, except from the redo file after an interruption | `corrupt_read_is_not_written_back` |
| A node's configuration, at an upgrade or with new credentials | It took the checksums of the job file and the credentials from a further read. One bad read made the node refuse every later start. The node also ran on a second, unverified read of those files. | Each file is read once, and the checksums come from that verified text | `rewritten_configuration_has_no_checksum_of_a_corrupt_read` |
| [Markers in the archive](marker-fakes-a-copy.md) | A bad read became a permanent second marker | See there | |
| Backups | Each attempt has its own prefix, all files are read back before the manifest, and the manifest is created only if absent | None | |
| The bundle, token and position files, `view` and `history-id` | They are replaced by a rename after a sync, with new contents or those of a checksummed read | None | |
| Dead letters of `gyre kafka` | Only an incomplete last line is cut | None | |

No format changes. The configuration of release 0.1.0 has no checksums, so its first rewrite still trusts one read.
