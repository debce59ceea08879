# Bursts and overload

## Problem

Once an epoch took longer than the interval, 16 queued before any grew, so latency was 16 times the time of one. A limit in bytes covered only spikes of one size. Beyond
`max_pending_bytes`, all producers were refused alike.

## Longer epochs

| Rule | Verdict |
|---|---|
| Fewer epochs in flight | A healthy pipeline needs four or five, and a burst two |
| Stretch the interval with the age of the oldest epoch | It also reacts to every failure, and the age drops at each completion |
| **Limit the time between the oldest and the newest incomplete seal** | Chosen. The count falls from five to two as epochs grow. |

Only the last was built. The limit in bytes stays for sudden spikes, but is now relative to recent epochs. With four partitions, the standard load would otherwise count as one.

## Whom to refuse

A share of 1/n of the limit wastes it if most producers are tiny. A share of the free space shrinks to nothing beside a hundred offenders. So from half of the limit, a producer is refused
if it exceeds the byte-weighted mean or twice the free space, and another has under three quarters of its bytes. A lone producer, or equal ones, still get the whole limit.

This is max-min fairness. It knows no past rates, so a steady producer that is larger than each offender's accepted share is refused too.

## Result

10 million edges on three workers, a window of 50 epochs, and three steady producers with 100,000 events/s. Six more joined for 20 s. Old and new ran side by side, once, at a load average
near 45.

| Load | Before | After |
|---|---|---|
| Three times the rate: freshness p50 / p99, nothing refused | 1.11 / 2.47 s | 0.84 / 1.54 s |
| Ten times, with `max_pending_bytes` of 8 MiB: refused events of the steady producers | 42% | 0 |
| The same: freshness p99 | 3.3 s | 2.9 s |
| The same: all accepted events | 10.2 million | 8.9 million |
