# The controllers' log

**Problem.** The map must never fork, although a controller can return with an old or empty disk, which Raft does not allow for.

With the catch-up disabled, three controllers at map version 14 were killed. One returned with a copy of its disk from version 9, and one with an empty disk. Within 4 s they had
elected a leader and served version 9.

| Option | Verdict |
|---|---|
| Rejoin as a learner under a new identifier | Needs a running leader, so it cannot recover from a restart of all controllers. |
| Drop vote requests until a leader has replicated to the node | The same, and its acknowledgements could still help a deposed leader. |
| Before Raft starts, read the whole state of a majority of the others, and keep the highest vote and the newest log | Chosen. It needs no leader and no hook in the library. |

Only the last was built. It is affordable because the state is small: 91 KB for 150 nodes. For the same reason the state is one file
that each write replaces, rather than a database. Three controllers bootstrap in 0.22 s, and resume in 0.11 s, also with one disk emptied.

A majority does not quite suffice with five controllers. A leader that the returning controller cannot reach may still count an
acknowledgement that was forgotten. So when a peer is silent the catch-up waits 5 s and reads again; by then the others have the entry or a new
leader. That step rests on timing. With three controllers every peer is read.

## What the log holds

Entries could be events (register, step, evict) that every controller applies, or their result. They are results: the leader
computes a delta from soft state, and applying it is a compare-and-set on the version. Placement can then change between
releases without diverging replicas, heartbeats never reach the disk, and one proposal in flight batches by itself. A new cluster of 150 nodes,
which is 150 registrations and 750 reconfiguration steps, was fully open at map version 8 or 9.

openraft was chosen over raft-rs, which needs protobuf code generation.
