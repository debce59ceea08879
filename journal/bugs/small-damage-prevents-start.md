# An unreadable sector or a damaged owner file ends every start

**Found by** an independent model tester, with two scripts against 0.4.0.

**An `EIO` in the write-ahead log.** Both files were read whole, and the error ended the start. They are now read by sectors after an error. An unreadable one counts as a corrupt frame, so a member of a larger group rejoins as with an old disk,
and the file is emptied before it is written again. Reading it as zeros alone would have been wrong: a sole replica would take an unreadable last frame for a torn write, and lose it. That node still refuses to start.
Test: `unreadable_sector_of_a_write_ahead_log_stops_only_a_sole_replica`.

**A damaged `log/owner`.** The file has no checksum, so damage looked like another node's directory. Accepting malformed text would have missed a flipped digit.
Since 0.3.0 the write-ahead log and the segments name their owner under a checksum, so the file is no longer written, and is read only before the migration from 0.2.0.
Test: `owner_file_decides_only_about_logs_that_name_no_owner`; `log_of_another_cluster_node_or_history_is_refused` covers foreign logs.

**Cost.** None measured. Files that hold the node's identity and credentials have no other copy, so their damage still ends the start with the file's name.
