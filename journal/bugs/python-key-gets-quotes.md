# Python's `get_values` found nothing for a UUID

An independent tester of the clients and connectors found `python-key-gets-quotes`. A UUID, date, `Decimal`, `Enum` or `bytes` key was sent as JSON, and the node
took the quotes as part of a `String` key. Every key that encodes as a JSON string is now treated as that string.
Test: `test_key_that_encodes_as_a_string_finds_its_values`.
