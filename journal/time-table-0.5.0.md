# Where the time goes at full size

## Questions that one machine cannot answer

1. A bare round among seven machines takes 5 ms although the fastest packet takes 0.7, and a round of the job takes 18. What delays the last packet: the host, halted or polling cores, real-time workers, or other traffic? Seven machines without the job answer that.
2. When does each machine finish each round at the full load, and what does the critical path wait for? That needs the 15 machines and four clients.
3. Does a backlog drain on the manual's 200 one-core machines, and what is their freshness? Processes on one machine have neither their packets' cost nor their uneven speeds.
4. How long do a snapshot, a repair and a restart of all nodes take at the full load?
5. How do 0.4.0 and the new build compare on the same machines? Two clusters of 15 alternate in opposite orders. Beside them, 21 machines run with `max_age=2m`, which times later snapshots.
