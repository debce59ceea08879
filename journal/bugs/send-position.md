# `gyre send` dropped valid lines of a pipe, and could not resume it

**Found by** an independent model tester of the clients. **Covers** `clients/send-pipe-drops-valid-lines` and `clients/send-resume-refuses-same-input`.

## How it showed

Of 500 valid lines before an invalid one in a pipe, 176 were saved. A repeated `gyre send --producer` of the same pipe, or of a file with appended lines,
failed with "different input", and its advice saved the first part twice. The error counted skipped events as saved.

## Cause

The unit of both parsing and resuming was the block. An invalid line discarded its whole block, and the cursor was a hash over the blocks, whose
boundaries depend on the timing of a pipe's reads and on the end of a file.

## Fix

An invalid line ends its block. The cursor is now the batch's byte range and a hash of all text before its end (`input/position.rs`). A repeated command
reads exactly that many bytes, compares the hash, repeats the last batch to learn its epoch, and continues. `gyre load` keeps the hash over blocks, because
it reads only regular files, and a changed file is a new load.

An independent model tester of this fix resumed a file whose last line had grown from `12` to `12345`, and `345` was saved as an event. Only whitespace may now extend that line.

A producer that 0.2.0 started has a cursor without a range. It continues with the hash over blocks, so it still cannot resume a pipe.

## Tests

`resumed_sends`. `invalid_files_save_nothing_and_topics_stay_text` used an appended file as its different input, and now uses a changed one.
