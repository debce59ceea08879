# Independent tests of the fixes after 0.3.0

Two models that had not written the code tested it on real processes.

## Zones

At `18b9530b`, clusters in three zones ran with TLS, about 7,000 events/s and up to 225,000 edges. Nodes and whole zones were killed, paused, cut off and restarted, and
each run ended with the deletion of one zone's disks. A separate checker read the clients' record; it caught 17 of 17 altered records.

| Nodes | Copies | Faults | Events | Outcome |
|---|---|---|---|---|
| 12 | 1 | 24 | 1.96 million | No violation; `gyre verify` matches |
| 12 | 1 | 13 | 1.05 million | The same |
| 15 | 2 | 26 | 2.09 million | The same |

It does not cover power loss, corrupt files, clocks, memory and disk limits, pruning, pins, deployments, backups, token scopes, the change feed, Kafka or paging.
A further 118 faults were injected during replica moves, 94 of them in the joint configuration, and all healed.

| Find | Cause | State |
|---|---|---|
| With only the link between two zones cut, no epoch completed for 15 and 19 s, against 2.5 s for a whole cut | `resolve_partial_partition` ignores zones, evicts nodes on both sides, and then multiplies its timeout by eight | Open, without a test. It belongs to one health state per node. |
| While a zone is down, `full` covers one more machine but not a second zone, and no metric names the missing zone | No placement in two zones survives either one's loss | As documented; `GyreNodeDown` fires for the zone's nodes |
| After a zone returned, `full` relapsed to `degraded` twice in 4 s | Probably a rebalancing move that gives up a holder first | Seen once; open |

## Upgrades and interfaces

Upgrades from 0.1.0 and 0.3.0 passed under load and with kills during the first start, with prunes, pins, archives, backups and pending deployments, at up to 4.3 million edges.
So did 1,166 replayed late requests of producers. Release 0.2.0, TLS and power loss were not tried.

| Find | State |
|---|---|
| Three ways in which a [switch of `rank.scale`](proportional-scale.md) chose another seed scale than the reference; two published a wrong complete result | Fixed; the scripts pass |
| `gyre up --upgrade` stopped its nodes if a second deployment started before it had read the first one's outcome | Fixed: it checks whether its build is active |
| A header `_end,_start` loaded reversed edges | Refused |
| pandas' header `0,1`, float ids printed with `%.0f`, and weighted LGL load as edges | Their bytes are valid edge lists, so the manual lists an assumption |
| SNAP's `as20000102.txt` declares 13,233 edges in 13,895 rows, and is refused | Left: a declared count must match |

## Reproductions

At `119f9d93`, 182 of the 216 scripts passed unchanged, in one run. The other 34:

| Scripts | Reason |
|---|---|
| Eleven | They did not pass on 0.3.0 either |
| Nine for the Kafka bridge | Their brokers have no topic ids; see [the replacing tests](kafka-proofs.md#tests) |
| Two `deposed-leader-acknowledges-*`, two for HTTP/1.0, and `j17` | They need a generation, a fence, an end marker or a complete revocation; see [producer generations](producer-generations.md) |
| `open/01`, `j01` | See [cluster formation](cluster-formation.md) |
| The two for zones | They do not activate their cluster, and pass with `GYRE_BOOTSTRAP=true` |
| `open/03` | The foreign log is refused, and the others then wait as in any restart beside a down member; see [file owners](file-owners.md) |
| `loop-stalls-with-rank-group`, `absent-binary-rebuilds-forever` | They expect numeric ids, and 409 for a replaced extension's accounts |
| `rebuild-buffers-192-epochs` | Its set-up got 429 on a busy machine, as it also did with 0.3.0. A second run passed. |
| `release-upgrade-fails-on-full-disk` | A [regression](file-owners.md#full-disks), since fixed |

## Simulator

Of 1,520 new seeds, two failed. `--deploy --seed 72300015` is the known crash beside a corrupt checkpoint. In `--limits --seed 73400185`, a drain never ends, because
no worker gets a running second copy; that is undiagnosed and has no test.

## Cost

These runs have [the manual's method](../docs/performance.md#cost-on-one-machine), with `--seed 73019` and `units_per_seed` pinned to 2^23. All equal the reference.

| Version | CPU per event, µs | Resident bytes per edge | Disk bytes per event | Network bytes per event | Freshness p99, ms | Load, s |
|---|---|---|---|---|---|---|
| Release 0.3.0 | 18.1 (14.8–18.2) | 124 (121–124) | 596 (589–638) | 338 | 403 (199–432) | 39 (35–42) |
| `119f9d93` | 17.4 (16.3–21.0) | 124 (124–128) | 602 (545–608) | 342 (296–349) | 356 (340–**16,384**) | 35 (33–38) |

In the worst run, nodes reported a clock skew of 125 s on one machine, and the run took 150 s longer than the others. The machine was probably paused; that was not confirmed.
