# Names and keys were altered on their way

**Found by** independent model testers of the clients, the jobs and the log. Reproductions: `clients/cli-strips-tab-from-names`,
`jobs/client-strips-key-characters`, `jobs/optional-string-key`, `log/invalid-utf8-producer-names-collide`.

| Symptom | Cause | Fix |
|---|---|---|
| Deleting the producer `a<TAB>b` deleted `ab`, and `query` printed another key's values | `Url::path_segments_mut` drops tab, CR and LF, and skips `.` and `..` | `encode_path` percent-encodes segments, and a path with a dot segment is an error |
| No client could read the empty key, and the Rust client could not read `.` and `..` | A URL path cannot hold them | The clients send the parameter `key_text` |
| `null` and `"abc"` selected the wrong `Option<String>` key | The text was first tried as a literal string | Only a type that deserializes from a string tries that first. For ambiguous text, Python checks the echoed key |
| Two Latin-1 producer names became one | axum decodes queries lossily | The request check of all routes replies 400 |

**Tests.** `producer_name_is_sent_unchanged_or_rejected`, `query_preserves_every_character_of_a_string_key`, `optional_string_key_is_json`,
`query_parameter_that_is_not_utf8_is_rejected`.

**Cost.** One more request in Python for a key that starts with `null` or a quotation mark. The Rust client refuses the producer names `.` and `..`,
because its URL parser resolves them even when they are percent-encoded.
