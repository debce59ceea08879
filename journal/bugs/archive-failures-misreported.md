# Two failures of the archive were misreported

Found by an independent model tester of outside services.

**`outside/truncated-object-looks-like-outage`.** A rebuild that needed an emptied object answered 202 forever. S3 refuses a range after an object's end with 416,
which the client reports like an outage. After a failed range request, the reader asks for the object's size, and reports a too short object as corrupt.
That does not depend on any store's error text. It costs one more request per failed read. Test: `every_truncation_is_detected`.

**`outside/no-alert-without-archive-credentials`.** A node without credentials, or with an invalid endpoint, had no writer, so `gyre_archive_failing_partitions`
stayed 0. The writer now always exists, and counts every led partition as failing while `archive_url` is set but unusable. That also resets the gauge when the
URL is unset. Test: `partitions_of_a_node_with_an_invalid_environment_count_as_failing`.
