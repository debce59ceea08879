# A sparse load that stays the same while it turns over

## Problem

The load needs 1.3 edges per account, heavy-tailed community sizes without a giant one, and expiring links. Each event must be a function of its index.
Memory can only be shown to level off if the graph's shape is the same at all times.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Random edges between recent accounts | A giant community forms above 0.5 edges per account |
| Whole communities, one after another | Only two communities change at any time |
| Generations of communities, with each generation's edges shuffled | Halfway through, every community has half of its edges, so chains fall apart and the number of accounts swings |
| **Interleaved lanes: sliding windows over unbounded chains, forests, stars and meshes** | Chosen |

There are 288 classes of lanes with equal numbers of edges, whose windows range from 4 to a million edges. Edges are shuffled within an eighth of a window;
otherwise a lane would only gain and lose single accounts, and never merge or split. Two large communities never merge, which the `merge-split` scenario covers
on the standard graph.

Ten meshes among 16 classes gave 1.365 edges per account, and nine give 1.30. Measured with the reference:

| Edges | Edges per account | Communities | Largest |
|---|---|---|---|
| 1.3 million, at nine points of 1.6 turnovers | 1.297 to 1.301 | 124,150 to 125,426 | 4,066 to 4,489 |
| 200 million, after 3,000 epochs | 1.302 | 19.1 million | 607,656 |

The default mix has no messages. With 80% messages, nearly every mention would be a distinct pair of community and topic, and would hide the cost per account.

The `clustered` and `hot-lists` shapes implement the same edge sequence, so all shapes share the producers, the schedule and the receipts.
