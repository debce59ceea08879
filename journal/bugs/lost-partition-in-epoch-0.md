# The loss of a whole partition goes unnoticed in epoch 0

**Found by** a model that reviewed the manual, which stated it as a limit.

**How it showed.** If all replicas of a partition lost their disks during or after an initial load, and the metadata group survived, the empty replicas founded the partition again. Epoch 0 completed without its events.

**Cause.** The only evidence outside a partition was the last complete epoch, whose seal it must hold. Before the first completion there was none.

**Fix.** While no epoch is complete, the controller records in the view that a partition has committed an event. A leader whose log has none then refuses every request, as for a missing seal.

**What remains.** The record follows the first receipt by one report and one metadata commit. Replicas that *all* return to old images which hold the last complete seal and some input are still not detected:
that needs a commit outside the partition for every receipt.

**Test.** `loss_of_all_replicas_before_the_first_complete_epoch_stops_the_cluster`. **Cost.** At most one view per partition in a cluster's life.
