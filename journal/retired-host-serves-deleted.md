# A zone router outside the cluster file served deleted results

## Symptom

An independent tester (a model) found it. A compute host was retired, but its zone router kept running after `init` had
dropped it. A later `delete` exited 0, and edge routers without direct links got 42 of 160 deleted results from that router.

## Cause

`delete` cleared only the routers in the operator's cluster file, while running nodes keep the links that they started with.

## Fix

Routers now [learn of deletions from announcements](interrupted-delete-stays-cached.md), whether or not they are listed.

## Cost

None beyond that fix's. `delete` does not wait for an unlisted router. Its announcement is sent before a compute node
confirms, and one that is cut off stops answering from its cache after 5 s.

## Test

`routers_learn_of_a_deletion_from_the_map`, in which no command reaches any router.
