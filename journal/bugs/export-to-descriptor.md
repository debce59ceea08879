# `gyre export --output /dev/fd/1` replaced the file behind the descriptor

**Found by** an independent model tester of the fix that made `--output` follow symbolic links. With `>> FILE`, the earlier content was lost. 0.2.0 failed instead.

**Cause.** The link in `/proc` resolved to a regular file, which the export replaced by a rename.

**Fix.** A path that leads through `/proc` is opened and appended to, like a pipe.

**Test:** `export_to_a_descriptor_keeps_the_content_of_its_file`, which failed before.
