# `direction=incoming` loaded from the source to the target

An independent model tester found it, beside a directory `type=Directed`.

**Cause.** Any value that is the same in all rows counted as a relation, as `FOLLOWS` does. Release 0.4.0 ruled that out beside a column of directions, and an [earlier fix](files-load-wrongly.md) had relaxed that
rule for all columns in order to accept `Type,action`. Without a second column, every release loaded `incoming`.

**Fix.** A column's name decides what it may hold, in a file and in a directory's name.

| Name | Values |
|---|---|
| `direction`, `edge_direction` | `Directed`, `Undirected`, or a word for forward, such as `outgoing` |
| `type`, `edge_type` | Directions if any column of the file has them, as in 0.4.0; otherwise one relation |
| `action`, `op` and the other names of events | One relation |

No column takes a word for the reverse direction as a relation, such as `incoming`, `reverse` or `followed_by`. Such rows are refused, not swapped, because the word does not say whose view it is.

**Tests:** `reverse_direction_is_no_relation` and `only_known_directions_are_read`. The file with `in` and `out` in `misreadings.rs` is now refused at its first row instead of its second.

**Cost.** A column `direction` with other values needs `--directed`. `Type=FOLLOWS` beside `Direction=Directed` is refused again. A reverse direction under a name such as `note` is still ignored with its column.

**Variants.** 372 rewritten forms of 11 samples, with other separators, encodings and spellings, showed no silent misread of edge lists, seeds, events or job files. A topic in decomposed Unicode is another topic, as documented.
