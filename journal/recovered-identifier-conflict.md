# A node refused its own disk after `bootstrap --recover`

**Found by** an independent tester (a model), who reproduced a suspected fault.

**Symptom.** A node joined while the others were down, and was offline during a recovery. Another node joined. The first then exited at
each start: "the store was last used by incarnation 3#1, which 4#2 does not succeed".

**Cause.** The recovered map lacked the join, so it gave the node's identifier away. The controllers recognize a disk by its node's
name, but the store compared the identifier.

**Fix.** The store compares the cluster, the name and the generation, and records the new identifier.

**Rejected.** Skipping identifiers in a recovery. They index a dense list, so each skipped one would need a placeholder node.

**Cost.** None in formats or messages.

**Test.** `a_disk_follows_its_node_name_to_another_identifier`.
