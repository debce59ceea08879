# Forty-five minutes at full size

## Questions that one machine cannot answer

1. Do the 21 machines that `gyre init` asks for carry the full load for 45 minutes with `max_age=2m` and 24 GB disks, with one lost during a snapshot? Disks, packets and uneven machines decide that.
2. Do an old epoch's query, a deletion and an erasure work meanwhile?
3. Is the long tail at twice the rate gone once producers follow their leaders? It arose from single slow machines.
