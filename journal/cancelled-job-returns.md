# Cancelled jobs ran when a drained node returned

## Symptom

An independent tester (a model) found it in release 0.5.0. The cluster had grown meanwhile, and 10 of 40 cancelled jobs ran.

## Cause

A tombstone stayed on the nodes that had seen the cancellation. The returning node asked only the current replicas, which were new. Later
finished jobs also evicted such tombstones.

## Fix

A cancellation now leaves a record with its key, in a table of its own. Each node sends its records to the shard's current replicas until
they have synced them, so the records survive removals and new disks. A copy from the disk also waits for every live node's answer. That covers
a record in transit and the tombstones of release 0.5.0, which have no key.

Records are evicted by a logical time that travels with them. In order of arrival, two full tables could keep sending each other what they had evicted.

## Cost

A silent node delays the copies that a restarted node has read, until it is evicted. The record is a new kind of chunk, which release 0.5.0
deletes, and its messages need `SUBMISSION_REPAIR`. Speed was not measured.

A job can still return if every node with its record has since seen 65,536 other cancellations, or if all disks are put back from before the cancellation.

## Tests

`cancellation_outlasts_the_disks_that_committed_it`, `former_replica_ends_a_copy_from_a_disk` and
`removed_node_stays_until_the_replicas_have_its_cancellation`.
