# Settings in the metadata group

## Problem

In 0.1.0 each node applied its own files. Reproduced on three nodes from one bundle, before the change:

| Action | Result |
|---|---|
| Remove `max_age` on all nodes, then start node 0 with an empty disk and its bundle | Epoch 1 went from 200 to 410 within 8 s |
| The same, after revoking the read token | Node 0 went from 401 to 200 for that token |
| Flip one bit of the seed in one `node.json` | A star of 101 accounts was announced with 85 accounts in 7 communities |

A user's job with a changed closure also restored the previous build's state, because only the graph of operators was
compared.

## Where the settings are

They are a field of the view, which already reaches every node in order, is stored on disk, and is withheld from the
services until a quorum has confirmed it. A delta carries them only when they change. They are a map of strings instead of
a struct, so that voting works per key and a new key needs no new format.

A confirmed view can be stale after a pause, so pruning by age names the version of the settings, and the leader refuses
an old one. Changes name it too: the tree repeats requests, and a delayed "add token" must not follow its revocation.

The seed, the grid and the job's fixed keys are not in the view. A node needs the grid to open its logs, before it can
reach a quorum, and none of them changes. The handshake compares them, which also covers the files of 0.1.0 that have no
checksum. A copy in the view would be checked only by nodes that the handshake has already admitted.

## Who decides the first values

| Option | Verdict |
|---|---|
| The first leader's files | Rejected: the preferred leader is node 0, the stale node above |
| All members must agree | Rejected: one lost or stale node would block an upgrade |
| A majority for the whole set | Rejected: two nodes that are stale in different keys leave no majority |
| A majority per key, and unset without one | Chosen: unset deletes nothing and admits nobody |

The vote must end. Otherwise founders that are wiped one at a time, over years, would form a majority for the tokens of
their original bundle. `is_final` records the end.

## Options on the command line

0.1.0 documented "restart every node with `--job`". Ignoring that option would keep pruning for an operator who believes
`max_age` is removed. Applying it at each start would let one old unit file undo a change, and applying it whenever all
nodes agree would let a plain restart of `gyre up` do so. The cluster therefore stores the values last agreed on, and
applies an option only if all live nodes have the same different value. The first version required that for every change,
which let one node's veto keep a deletion going. A majority now suffices to prune less.

## Tokens without a quorum

`/v1/status` must answer without a quorum, and removing a lost node is how a quorum is restored. Both use the newest
settings that the node can find in 5 s. Removal also needs an answer from a peer, which carries any newer view, so one
stale disk is not enough. An isolated node with an old disk still shows its status to a revoked token.

## Builds of a user's job

| Option | Verdict |
|---|---|
| A hash of the sources, from a macro or build script | Rejected: it misses dependencies and needs the user's cooperation |
| The linker's build id | Rejected: not every linker writes one |
| Replaying recent epochs and comparing the summaries | Rejected: it misses code that recent input does not reach |
| A hash of the executable | Chosen: it misses only shared libraries, and a false alarm costs one option |

`--accept-build` names the new build. A flag without a value, or one that names the old build, would stay in a unit file
and accept every later build. A cluster of 0.1.0 has no recorded build and takes that of the majority.
