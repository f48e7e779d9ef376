# `reset --all` failed because of a removed node

## Symptom

An independent tester (a model) found it. After `node remove`, the command exited 1 and said that failures remained on
that node. Release 0.5.0 only warns.

## Cause

`reset` required an answer from every compute node of the cluster file.

## Fix

If a node does not answer, `reset` reads the map and ignores the nodes that have left, by the same rule as `delete`.

## Cost

With a silent node and no leading controller, the command takes up to 15 s longer, which is the timeout for the map.

## Tests

`reset_needs_no_answer_from_a_removed_node`.
