# Event encoding and parsing

## Problem

Every event is parsed once, stored three times, and read by two groups of operators that want different kinds of
events. At 1.5 million events a second, 80% of them messages, the graph operators should not pay for topics, and the
log should not store JSON. The budget for ingest was "well under 0.5 µs per event".

## Format

| Option | Bytes per event, standard load | Why not |
|---|---|---|
| Store the JSON | 73.4 | Every replay and every reader parses again |
| One tagged stream in event order | Not built | The graph operators would decode every message header |
| **Two sections and an order bitmap** | **20.4** | Chosen |

The bitmap exists only because `GET /v1/events` and offsets need the original order. It costs one bit per event and is
omitted when a batch has one kind of event, as in a bulk load.

Ids are stored without leading zero bytes, with their widths in the tag byte, and not as LEB128. The workload's ids have
their high bits set, so LEB128 would take 9 bytes and a loop; a width takes one unaligned load and a mask. A repeated
source takes no bytes. I expected that to bring bulk loads to 9 bytes per edge. It does for a file sorted by source, but
the generator's edges are not sorted, and the 10-million-edge log measured 17 bytes per edge. Sorting within an initial
batch would be legal, since such a batch holds only follows, but a batch of a random graph rarely has the same source
twice.

Repeated topics are removed by the writer, so no operator has to. A binary batch from a client is therefore validated
for that too, besides structure and UTF-8: a repeated topic would otherwise be counted twice.

## Parser

75,000 events of the standard load, best of 51 passes, three alternating runs, on a shared 32-core AMD EPYC with a load
average near 60 (`cargo run --release -p gyre-model --example encoding_speed`):

| Step | ns per event |
|---|---|
| serde_json, fields captured as raw values and then interpreted | 313, 313, 411 |
| The same, after a scanner for common lines | 99, 95, 129 |
| Validating a binary batch (one run) | 16 |
| Iterating over all events and topics (one run) | 4 |

I guessed 150 to 250 ns for serde_json alone and wanted a single parser. The guess was wrong, and the medians under
contention reached 550 ns, so the scanner was added. It accepts only the documented field order without escapes, with
or without the spaces that Python's `json.dumps` writes. It never produces an error: everything else goes to serde_json,
so messages have one source. A property test mutates common lines and requires the same batch from both. The scanner
uses `atoi_simd`; its share of the gain was not measured separately.

Fields are captured raw because a derived struct would reject `"target":null` or `"topics":7` on an event that does not
use them, and because serde's errors do not name the field. A derived struct also accepts a JSON array by position,
which needed an explicit check.
