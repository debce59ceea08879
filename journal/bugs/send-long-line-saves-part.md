# `gyre send` saved a part of a file with a line near 16 MiB

An independent tester of the clients and connectors found `send-long-line-saves-part`: status 1 with HTTP 413 after 3,000 of 6,001 events. A block ended at the
last line break of the buffer, up to 512 KiB beyond the limit of a request. It now ends at the last one within the limit, so the first pass also rejects
every longer line. Blocks within the limit keep their ends. Test: `long_lines_never_give_a_block_above_the_batch_limit`.
