# An activation founded a second cluster

A model's review of the records named it. If the founding nodes had empty disks and the other members were unreachable, a repeated `gyre load --initial` or `gyre activate` founded a second
cluster, whose acknowledged input was later lost. For a cluster that has grown from one host, one lost disk suffices.

Those nodes [equal new ones](../cluster-formation.md), so the proof must be elsewhere, and the first activation must consume it.

| Option | Verdict |
|---|---|
| Ask all initial members, not only the founding nodes | Misses nodes that joined, and one dead machine of 1,000 blocks the start |
| Let the bundle expire | Depends on a clock, and misses an early reinstallation |
| A file in the bundle's `client` directory | The commands get only a URL and a token, and a restored or copied bundle has the file again |
| Never activate implicitly | Breaks the documented first load, and does nothing for `gyre activate` |
| **A permit per cluster id in the operator's state directory** | Chosen |

`gyre init` issues the permit. Either command spends it when it sees the cluster run. The load needs an unspent one. `gyre activate` is an operator's statement, so it works without a permit, but a spent one
needs `--start-over`. Test: `reinstalled_founder_is_not_activated_again_without_a_confirmation`.

Cost: a load from another machine than that of `gyre init` needs `gyre activate` first, and each cluster leaves one small file.

**Still possible:** `gyre activate` or a plain `POST /v1/activation` from a machine that has never seen the cluster, a permit that stayed unspent because another machine activated the cluster, the activation of a sole member's old image,
and `--bootstrap`. All but the second are explicit requests to start a history.
