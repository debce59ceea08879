# The cost of the correctness fixes

With tokens, [each write takes a quorum read](bugs/revoked-token-takes-effect.md). [A `seal_epoch` batch takes two more round trips](bugs/seal-epoch.md),
and a timed epoch waits for one more commit. These runs compare `f57edf5`, which precedes the fixes, with `f3a439c` and the later `6018275`.
They measure all commits in between together, and attribute nothing to a single fix. The [latest figures](#release-030-with-sharded-state-maps) are at the end.

## Results

Cells are the median and the range of five runs on the second VM. Ratios are of medians. The last column is from four runs of each commit on the first VM.

| Figure | `f57edf5` | `6018275` | Ratio | Ratio of `f3a439c` |
|---|---|---|---|---|
| Open loop: freshness p50, ms | 94.2 (90.6–108.0) | 97.3 (95.7–104.4) | 1.03 | 1.01 |
| Open loop: freshness p99, ms | 148.5 (145.4–163.8) | 152.6 (150.5–162.8) | 1.03 | 1.01 |
| Open loop: acknowledgement p50, ms | 1.2 (1.1–2.2) | 1.8 (1.6–2.6) | 1.50 | 1.29 |
| Open loop: acknowledgement p99, ms | 4.2 (3.7–6.1) | 5.9 (5.1–8.8) | 1.40 | 1.29 |
| 4,500 per epoch: events/s | 775,467 (619,493–862,904) | 757,629 (679,036–771,422) | 0.98 | 1.04 |
| 4,500 per epoch: acknowledgement p50, ms | 3.5 (3.1–4.0) | 8.2 (7.6–9.7) | 2.34 | 2.08 |
| 4,500 per epoch: acknowledgement p99, ms | 16.3 (15.6–22.9) | 46.6 (34.8–60.7) | 2.86 | 2.37 |
| 375 per epoch: events/s | 132,954 (114,105–147,762) | 122,985 (52,461–130,138) | 0.93 | 0.84 |
| 375 per epoch: acknowledgement p50, ms | 1.7 (1.5–1.9) | 6.6 (6.1–10.1) | 3.88 | 4.39 |
| 375 per epoch: acknowledgement p99, ms | 8.5 (6.4–12.2) | 33.3 (27.9–79.4) | 3.92 | 5.25 |
| CPU time of a whole run, s | 284 (252–373) | 322 (299–345) | 1.14 | 1.06 |

- The acknowledgement of a `seal_epoch` batch takes about two to five times as long. The two commits' ranges are disjoint on both VMs.
- An open-loop acknowledgement takes 0.4 to 0.6 ms longer at p50. It was slower in eight of the nine pairs, and equal in one.
- With 375 events per epoch, throughput was lower in eight of the nine pairs.
- Open-loop freshness and the throughput with 4,500 events per epoch differ by at most 4%, and their ranges overlap on both VMs.

`gyre verify` matched the reference in all 54 clusters. No event was refused or unfinished, and no query failed. All 18 runs ended with these digests:

| Case | Communities | Rank | Trending |
|---|---|---|---|
| Open loop | `ed1313b64c130ce1` | `2eead57639626b3a` | `ca1cad6764ffd749` |
| 4,500 per epoch | `c33ccd134d78be1b` | `2afff3d3a33698b7` | `4a23f78e8d0a1e81` |
| 375 per epoch | `035ad44d56795ad8` | `ad10bc4da514d570` | `00a81bcfeb2d8baa` |

**Not measured:** a real network, whose round trips are longer than those of loopback; more than three nodes; TLS; a cluster without tokens. [Later fixes](#later-fixes) and [release 0.3.0](#release-030) are below.

## Method

Each comparison alternated the commits on its own fresh VM with 32 AMD EPYC cores, 126 GiB and ext4, as root. The VM ran nothing else, but its host had
other tenants. Each commit was built with `cargo build --release`, and used its own `gyre bench`. No run was discarded.

A run has three cases, each on a new cluster with tokens. The clients ran under `taskset -c 16-23`. The open loop measures 20 s, which does not fill
the trending window, and a closed loop lasted 5 to 14 s.

```sh
printf '127.0.0.1:%s\n' 7400 7401 7402 > hosts
gyre init --insecure --hosts hosts --workers-per-node 3 --job job.toml --await-load -o bundle
for i in 0 1 2; do taskset -c 0-15 gyre node --bundle bundle --id $i --data-dir node-$i & done
export GYRE_URL=$(cat bundle/client/urls) GYRE_TOKEN=$(cat bundle/client/admin.token)
gyre load --initial --generate 10M --finish    # once every node answers /healthz

# One of these three. Open loop: job.toml is empty.
gyre bench --edges 10M --producers 9 --rate 110000 --duration 25s --warmup 5s
# Closed loops: job.toml sets epochs.interval_ms = 0 and trending.window_epochs = 700.
gyre bench --edges 10M --producers 9 --events-per-epoch 4500 --epochs 1400 --epochs-in-flight 16
gyre bench --edges 10M --producers 9 --events-per-epoch 375 --epochs 2000 --epochs-in-flight 16

gyre verify
curl -H "Authorization: Bearer $GYRE_TOKEN" http://127.0.0.1:7400/v1/epochs/latest    # the digests
```

## Every run

The rows are in the order of the runs. Pairs are p50 / p99 in ms. The host measured the last two columns over the whole run, including the loads and
verifications: the VM's CPU time, and the total time that its cores waited for the host's.

| VM | Commit | Open loop: freshness | Acknowledgement | 4,500: events/s | Freshness | Acknowledgement | 375: events/s | Freshness | Acknowledgement | CPU, s | Wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `f57edf5` | 98.8 / 153.6 | 1.5 / 4.1 | 604,616 | 114.2 / 175.1 | 5.3 / 22.1 | 132,697 | 43.3 / 70.1 | 1.7 / 6.4 | 314 | 17.67 |
| 1 | `f3a439c` | 98.3 / 153.6 | 1.8 / 5.6 | 751,891 | 93.2 / 159.7 | 8.5 / 44.0 | 111,846 | 51.5 / 88.1 | 7.8 / 35.8 | 317 | 2.63 |
| 1 | `f57edf5` | 96.8 / 151.6 | 1.4 / 4.3 | 761,956 | 90.6 / 165.9 | 3.7 / 19.3 | 130,046 | 42.5 / 91.1 | 1.7 / 6.6 | 289 | 1.86 |
| 1 | `f3a439c` | 100.9 / 155.6 | 2.0 / 6.0 | 512,547 | 129.0 / 268.3 | 16.3 / 65.5 | 112,131 | 51.5 / 103.4 | 7.4 / 38.1 | 340 | 31.10 |
| 1 | `f57edf5` | 97.8 / 153.6 | 1.4 / 4.7 | 702,076 | 99.3 / 149.5 | 4.2 / 20.6 | 140,652 | 41.0 / 62.0 | 1.6 / 7.2 | 293 | 4.47 |
| 1 | `f3a439c` | 95.2 / 149.5 | 1.6 / 5.2 | 775,633 | 89.6 / 156.7 | 7.9 / 42.2 | 133,964 | 42.8 / 75.8 | 6.0 / 36.6 | 289 | 0.15 |
| 1 | `f57edf5` | 95.7 / 150.5 | 1.3 / 4.7 | 811,251 | 86.0 / 129.5 | 3.4 / 16.0 | 141,516 | 40.4 / 72.7 | 1.6 / 9.5 | 273 | 0.14 |
| 1 | `f3a439c` | 98.8 / 165.9 | 1.8 / 21.6 | 802,945 | 86.5 / 152.6 | 7.6 / 50.4 | 117,161 | 48.9 / 98.3 | 7.1 / 32.1 | 302 | 0.30 |
| 2 | `f57edf5` | 108.0 / 163.8 | 2.2 / 6.1 | 619,493 | 114.7 / 179.2 | 4.0 / 22.9 | 132,954 | 43.3 / 71.2 | 1.7 / 7.8 | 373 | 0.22 |
| 2 | `6018275` | 99.8 / 154.6 | 2.2 / 6.0 | 757,629 | 91.1 / 162.8 | 8.2 / 46.6 | 126,803 | 45.3 / 85.0 | 6.6 / 30.3 | 322 | 0.16 |
| 2 | `f57edf5` | 90.6 / 145.4 | 1.1 / 4.2 | 862,904 | 81.4 / 122.4 | 3.1 / 16.1 | 147,762 | 39.2 / 62.5 | 1.5 / 10.7 | 252 | 0.08 |
| 2 | `6018275` | 95.7 / 150.5 | 1.6 / 5.4 | 766,638 | 90.1 / 155.6 | 7.8 / 34.8 | 113,432 | 50.9 / 87.6 | 7.2 / 35.3 | 308 | 0.43 |
| 2 | `f57edf5` | 95.2 / 150.5 | 1.3 / 4.4 | 770,260 | 90.1 / 145.4 | 3.5 / 16.3 | 141,232 | 40.4 / 72.2 | 1.6 / 8.5 | 284 | 0.18 |
| 2 | `6018275` | 96.3 / 150.5 | 1.6 / 5.1 | 771,422 | 90.1 / 161.8 | 7.6 / 42.2 | 122,985 | 46.1 / 99.8 | 6.3 / 33.3 | 299 | 0.15 |
| 2 | `f57edf5` | 94.2 / 148.5 | 1.2 / 3.7 | 775,467 | 90.1 / 148.5 | 3.6 / 17.9 | 114,105 | 49.2 / 112.1 | 1.9 / 12.2 | 294 | 0.22 |
| 2 | `6018275` | 104.4 / 162.8 | 2.6 / 8.8 | 689,035 | 102.9 / 176.1 | 8.9 / 56.1 | 130,138 | 43.5 / 100.4 | 6.1 / 27.9 | 344 | 0.39 |
| 2 | `f57edf5` | 91.6 / 147.5 | 1.1 / 4.0 | 783,819 | 89.1 / 145.4 | 3.5 / 15.6 | 132,254 | 43.5 / 71.2 | 1.8 / 6.4 | 276 | 0.14 |
| 2 | `6018275` | 97.3 / 152.6 | 1.8 / 5.9 | 679,036 | 96.8 / 216.1 | 9.7 / 60.7 | 52,461 | 62.0 / 606.2 | 10.1 / 79.4 | 345 | 57.90 |

The lowest throughput of each closed loop, 512,547 and 52,461 events/s, came from the two runs with the longest waits. The open-loop acknowledgement p99
of 21.6 ms came from a run without such a wait. It did not recur, and its cause was not investigated.

## Later fixes

These runs compare `f57edf5` with `d1170c29` by the same method, on a third VM of the same kind. They measure all commits in between together,
including the fixes above. Cells are the median and the range of three alternating runs of each commit. No run was discarded.

| Figure | `f57edf5` | `d1170c29` | Ratio |
|---|---|---|---|
| Open loop: freshness p50, ms | 101.4 (100.9–102.9) | 101.4 (100.4–107.0) | 1.00 |
| Open loop: freshness p99, ms | 157.7 (155.6–158.7) | 157.7 (155.6–163.8) | 1.00 |
| Open loop: acknowledgement p50, ms | 1.7 (1.6–1.8) | 2.2 (2.1–2.7) | 1.29 |
| Open loop: acknowledgement p99, ms | 4.7 (4.4–5.4) | 6.1 (5.4–7.8) | 1.30 |
| 4,500 per epoch: events/s | 641,406 (626,407–677,412) | 585,962 (552,611–653,875) | 0.91 |
| 4,500 per epoch: acknowledgement p50, ms | 4.1 (4.0–4.3) | 10.2 (10.0–10.6) | 2.49 |
| 4,500 per epoch: acknowledgement p99, ms | 17.0 (14.2–18.2) | 41.0 (40.4–59.1) | 2.41 |
| 375 per epoch: events/s | 116,077 (108,740–123,593) | 97,936 (95,921–106,542) | 0.84 |
| 375 per epoch: acknowledgement p50, ms | 2.1 (1.9–2.1) | 7.3 (6.7–7.7) | 3.48 |
| 375 per epoch: acknowledgement p99, ms | 8.5 (7.7–8.9) | 35.3 (34.3–38.7) | 4.15 |
| CPU time of a whole run, s | 341 (332–345) | 375 (357–404) | 1.10 |

- Open-loop freshness is unchanged. An open-loop acknowledgement takes 0.5 ms longer at p50, and that of a `seal_epoch` batch about two to four times as long.
- With 375 events per epoch, throughput is 16% lower, and the ranges are disjoint. With 4,500 it is 9% lower and was lower in all three pairs, but the ranges overlap.
- The closed loops of `d1170c29` took more checkpoints: 6 or 7 instead of 2 or 3 with 4,500 events per epoch, and 5 instead of 1 with 375. Their share of the cost was not measured.
- `f57edf5` itself was slower than on the second VM, so absolute figures are not comparable between the tables. The cores waited at most 0.35 s per run for the host's.

`gyre verify` matched the reference in all 18 clusters. No event was refused or unfinished, and no query failed. All six runs ended with the digests listed above.

**Not measured:** the cost of any single fix; `d1170c29` against `6018275` on one VM; a real network; more than three nodes; TLS; a cluster without tokens;
memory use; failover and recovery; commits after `d1170c29`.

## Release 0.3.0

These runs compare `f57edf5` (0.2.0) with `a73ba3ca`, a commit shortly before release 0.3.0, by the same method, on a fourth VM of the same kind.
They measure all commits in between together. Cells are the median and the range of three alternating runs of each commit, without a warm-up run. No run was discarded.

| Figure | `f57edf5` | `a73ba3ca` | Ratio |
|---|---|---|---|
| Open loop: freshness p50, ms | 95.7 (93.7–97.3) | 98.3 (97.8–99.8) | 1.03 |
| Open loop: freshness p99, ms | 149.5 (147.5–153.6) | 153.6 (151.6–154.6) | 1.03 |
| Open loop: acknowledgement p50, ms | 1.2 (1.2–1.4) | 1.8 (1.7–1.9) | 1.50 |
| Open loop: acknowledgement p99, ms | 3.6 (3.3–4.4) | 5.3 (5.2–6.0) | 1.47 |
| 4,500 per epoch: events/s | 795,193 (792,336–805,967) | 723,334 (696,413–759,607) | 0.91 |
| 4,500 per epoch: acknowledgement p50, ms | 3.3 (3.2–3.4) | 10.0 (8.8–10.6) | 3.03 |
| 4,500 per epoch: acknowledgement p99, ms | 16.9 (16.1–21.4) | 49.4 (47.9–49.9) | 2.92 |
| 375 per epoch: events/s | 135,308 (127,950–135,948) | 115,425 (112,011–124,003) | 0.85 |
| 375 per epoch: acknowledgement p50, ms | 1.7 (1.7–1.8) | 7.1 (6.7–7.4) | 4.18 |
| 375 per epoch: acknowledgement p99, ms | 7.6 (6.8–8.4) | 35.3 (34.8–35.3) | 4.64 |
| CPU time of a whole run, s | 291 (270–293) | 330 (314–332) | 1.13 |

- Throughput is 9% lower with 4,500 events per epoch, and 15% lower with 375. A run takes 13% more CPU time. The ranges of all three are disjoint.
- Open-loop freshness is 3% higher. The ranges are disjoint at p50 and overlap at p99.
- An open-loop acknowledgement takes 0.6 ms longer at p50, and that of a `seal_epoch` batch about three to five times as long.
- The closed loops of `a73ba3ca` took more checkpoints: 6 instead of 2 with 4,500 events per epoch, and 4 instead of 1 with 375. Their share of the cost was not measured.

`gyre verify` matched the reference in all 18 clusters. No event was refused or unfinished, and no query failed. All six runs ended with the digests listed above.
The columns below are those of [Every run](#every-run).

| Commit | Open loop: freshness | Acknowledgement | 4,500: events/s | Freshness | Acknowledgement | 375: events/s | Freshness | Acknowledgement | CPU, s | Wait, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `f57edf5` | 95.7 / 149.5 | 1.2 / 3.3 | 795,193 | 87.6 / 140.3 | 3.3 / 21.4 | 127,950 | 45.6 / 69.1 | 1.8 / 6.8 | 293 | 0.23 |
| `a73ba3ca` | 99.8 / 154.6 | 1.9 / 6.0 | 723,334 | 98.3 / 151.6 | 10.0 / 47.9 | 115,425 | 49.9 / 84.5 | 7.1 / 35.3 | 330 | 0.59 |
| `f57edf5` | 97.3 / 153.6 | 1.4 / 4.4 | 792,336 | 88.1 / 138.2 | 3.4 / 16.9 | 135,948 | 42.2 / 72.7 | 1.7 / 7.6 | 291 | 0.17 |
| `a73ba3ca` | 98.3 / 153.6 | 1.8 / 5.3 | 759,607 | 92.7 / 157.7 | 8.8 / 49.9 | 124,003 | 46.3 / 87.0 | 6.7 / 34.8 | 314 | 0.15 |
| `f57edf5` | 93.7 / 147.5 | 1.2 / 3.6 | 805,967 | 87.0 / 134.1 | 3.2 / 16.1 | 135,308 | 42.2 / 74.8 | 1.7 / 8.4 | 270 | 0.12 |
| `a73ba3ca` | 97.8 / 151.6 | 1.7 / 5.2 | 696,413 | 101.9 / 136.2 | 10.6 / 49.4 | 112,011 | 51.5 / 89.1 | 7.4 / 35.3 | 332 | 0.64 |

**Not measured:** the fixes of 0.3.0 after `a73ba3ca`; the cost of any single fix; a real network; more than three nodes; TLS; a cluster without tokens;
memory use; failover and recovery.

## Release 0.3.0 with sharded state maps

These runs compare `f57edf5` (0.2.0) with `d51482aa`, in which [every `StateMap` lookup is sharded](bugs/doubling-tables-stop-job.md), by the same method, on a fifth VM of the same kind.
They measure all commits in between together. Cells are the median and the range of three alternating runs of each commit, without a warm-up run. No run was discarded.

| Figure | `f57edf5` | `d51482aa` | Ratio |
|---|---|---|---|
| Open loop: freshness p50, ms | 94.2 (94.2–100.9) | 99.3 (97.8–100.9) | 1.05 |
| Open loop: freshness p99, ms | 149.5 (149.5–155.6) | 154.6 (152.6–155.6) | 1.03 |
| Open loop: acknowledgement p50, ms | 1.3 (1.2–1.5) | 1.9 (1.9–2.0) | 1.46 |
| Open loop: acknowledgement p99, ms | 4.1 (3.5–4.6) | 5.6 (5.6–6.0) | 1.37 |
| 4,500 per epoch: events/s | 789,573 (724,044–817,148) | 772,181 (716,137–782,461) | 0.98 |
| 4,500 per epoch: acknowledgement p50, ms | 3.3 (3.2–4.1) | 8.8 (8.7–10.0) | 2.67 |
| 4,500 per epoch: acknowledgement p99, ms | 16.1 (13.5–18.7) | 46.1 (37.4–48.4) | 2.86 |
| 375 per epoch: events/s | 129,356 (119,335–132,227) | 115,397 (113,697–120,254) | 0.89 |
| 375 per epoch: acknowledgement p50, ms | 1.8 (1.7–2.0) | 6.9 (6.9–7.2) | 3.83 |
| 375 per epoch: acknowledgement p99, ms | 8.7 (6.4–9.7) | 38.9 (33.5–39.9) | 4.47 |
| CPU time of a whole run, s | 287 (285–314) | 326 (322–327) | 1.14 |

- Throughput is 2% lower with 4,500 events per epoch, and 11% lower with 375. Open-loop freshness is 5% higher at p50 and 3% at p99. The ranges of all four overlap,
  but only through the second run of `f57edf5`, whose cores waited longest for the host's.
- Acknowledgements take 1.4 to 4.5 times as long, and a run takes 14% more CPU time. These ranges are disjoint.
- The closed loops of `d51482aa` took more checkpoints: 5 or 6 instead of 2 with 4,500 events per epoch, and 4 instead of 1 with 375.
- The throughput ratios are no lower than those of `a73ba3ca`. They come from different VMs, so they do not isolate the cost of sharding.

`gyre verify` matched the reference in all 18 clusters. No event was refused or unfinished, and no query failed. All six runs ended with the digests listed above.

| Commit | Open loop: freshness | Acknowledgement | 4,500: events/s | Freshness | Acknowledgement | 375: events/s | Freshness | Acknowledgement | CPU, s | Wait, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `f57edf5` | 94.2 / 149.5 | 1.2 / 3.5 | 817,148 | 85.0 / 139.3 | 3.2 / 13.5 | 129,356 | 44.8 / 72.2 | 1.8 / 6.4 | 285 | 0.21 |
| `d51482aa` | 97.8 / 152.6 | 1.9 / 5.6 | 772,181 | 91.1 / 137.2 | 8.8 / 48.4 | 113,697 | 50.7 / 84.0 | 7.2 / 38.9 | 326 | 0.44 |
| `f57edf5` | 100.9 / 155.6 | 1.5 / 4.6 | 724,044 | 96.3 / 143.4 | 4.1 / 18.7 | 119,335 | 47.9 / 89.6 | 2.0 / 8.7 | 314 | 3.62 |
| `d51482aa` | 99.3 / 154.6 | 1.9 / 6.0 | 782,461 | 90.1 / 154.6 | 8.7 / 37.4 | 115,397 | 49.9 / 76.8 | 6.9 / 39.9 | 322 | 0.27 |
| `f57edf5` | 94.2 / 149.5 | 1.3 / 4.1 | 789,573 | 88.6 / 143.4 | 3.3 / 16.1 | 132,227 | 43.8 / 69.1 | 1.7 / 9.7 | 287 | 0.15 |
| `d51482aa` | 100.9 / 155.6 | 2.0 / 5.6 | 716,137 | 98.3 / 154.6 | 10.0 / 46.1 | 120,254 | 47.9 / 77.8 | 6.9 / 33.5 | 327 | 0.39 |

**Not measured:** the fixes of 0.3.0 after `d51482aa`; the cost of any single fix; a real network; more than three nodes; TLS; a cluster without tokens;
memory use; failover and recovery.
