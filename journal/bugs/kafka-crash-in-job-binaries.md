# A deleted topic crashed the bridge of a user's binary

[An audit](../audit-integrations.md) found that librdkafka dereferences a null topic name when Tansu deletes a topic during a fetch. Its guard
used the linker's `--wrap`, which Cargo passes only to the crate's own binary. So a user's job binary still died of SIGSEGV (J25).

The build script now copies the calling object file, renames the call in it with `objcopy`, and bundles it with the guard as a static library,
which reaches every dependent binary. Builds on Linux need `objcopy`, which comes with the `ar` that they already needed. macOS has no guard.

Test: `deleted_topic_is_an_error_and_not_a_crash` in `gyre-job-tests`.
