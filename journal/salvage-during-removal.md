# A salvage undid a removal

**Found by** an independent tester (a model), on real processes.

**Symptom.** `node remove` read a damaged block while it moved the node's shards. The node salvaged its store, became a
member again, and the command never returned.

**Cause.** A salvaged store has no label, and any registration without a label counted as a request to join.

**Fix.** The registration now tells a salvaged store from an empty one. A removed node joins only with an empty disk, and
only once no shard depends on it or its removal was forced. A salvaged store of a node that was removed with `--force` is
refused, like the intact one. Checking only for dependent shards would have missed a salvage after the last shard had moved.

**Cost.** Emptying a node's disk no longer cancels its removal: the node exits, and joins after its directory is emptied
again. The registration has one appended byte, which earlier releases ignore.

**Tests.** `a_node_that_loses_its_label_during_its_removal_stays_removed` and
`an_abandoned_disk_is_refused_after_its_salvage` in `nearfield-membership`.
