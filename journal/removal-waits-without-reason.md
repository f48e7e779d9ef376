# Removal waited without a reason while another member was down

## Symptom

An independent tester (a model) found it in release 0.5.0. With one of four members stopped, removing another stayed at "4096 shards left to move".

## Cause

Three members would remain, so each shard needs three replicas, and only the stopped one could take the third. Nothing said so.

## Fix

The command and `status` name that member, and what ends the wait. Leaving without it would have released a disk while its data had only two copies.

## Cost

None is known.

## Tests

`removal_names_the_stopped_member_that_its_shards_wait_for`.
