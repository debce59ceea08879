# Erasing archived records without overwriting

## Problem

Release 0.4.0 erased an object under its own name, because its successor names its hash. One bad reply then [destroyed the only copy](bugs/erasure-destroys-archived-input.md).
Plain uploads had a milder form of it: two leaders that cut the same records wrote the same name, so the deposed one could overwrite a committed object.

## Options

Only the last was built; the others failed on paper.

| Option | Verdict |
|---|---|
| Verify all pages, and repeat the PUT from memory until it reads back equal | A crash after a bad PUT loses the data, and a late upload still undoes the erasure |
| Conditional PUTs | Some stores lack or ignore them. A corrupt object must then be deleted before its retry, and a deposed leader could delete its successor's. |
| Revisions of one name, found by listing | No format of the log changes, but readers would use what nobody has committed |
| Rewrite the chain from the erased object on | It copies the whole archive |
| **An ordinary new object, committed as the chain's start** | An erasure only removes a prefix, so one `ObjectId` in the partition's state suffices: it replaces every object that ends at or before its own end. |

## Names

An object's directory ends with the archive's id, the leader's term, its clock and an attempt number, so the hash in its name is unique. The client that sends it does not retry.

Unique names leave more abandoned objects, so their deletion had to become exact. A leader runs one update at a time, and none while a proposal is open. So an object with an earlier term and
time is committed or never will be, and even a deposed leader can tell. A failed attempt also deletes its own object at once.

My first rule was to delete every such object outside the chain. That loses data: a lost object and one bad read of a directory cut the chain, and everything before the cut looks abandoned.
An object with retained records is therefore deleted only if it ends within the part of the chain that has no gap, or within the replacement. It must also hold a pruned record, which spares the
later objects of an undetected clone or of disks that were rolled back.

## Readers

A reader can get the chain from the leader just before an erasure deletes the replaced object. Delaying the deletion by the readers' timeout would slow every erasure by 7 s and rest on a clock.
The reader instead asks the leader again, and reports a loss only if the replacement is unchanged.

## A copy of the bucket

Witnesses could confirm that the deleted objects are absent, but a second attempt on a copy deletes nothing, and would pass. A listing by every member costs members times partitions requests.
A probe is one small object per partition, and uses the confirmation that uploads have.
